/* eslint-env node */
const crypto = require('crypto'), fs = require('fs');

exports.now = () => Number(process.hrtime.bigint()) / 1e9;
exports.digest = bytes => crypto.createHash('sha256').update(bytes).digest('hex').slice(0, 16);
exports.filler = (seed, size) => crypto.createHash('shake128', {outputLength: size / 2}).update(seed).digest('hex');
exports.logTo = name => {
  const file = fs.openSync(`${name}.jsonl`, 'a');
  return record => fs.writeSync(file, JSON.stringify(record) + '\n');
};
