/* eslint-env node */
// links.js serve ORIGIN | links.js open SECONDS: the two ends of passthrough links. Each end sends a stream that follows
// from the link's id, for about ten seconds, and logs what it read and how that ended.
const crypto = require('crypto'), net = require('net');
const {setTimeout: sleep} = require('timers/promises');
const {now, logTo, filler} = require('./common.js');
const [role, argument] = process.argv.slice(2), log = logTo(`links-${argument}`);
const SIZE = 200000, ID_BYTES = 8, PROXY_HEADER_BYTES = 16;

async function send(socket, seed) {
  const bytes = filler(seed, SIZE);
  for (let sent = 0; sent < SIZE; await sleep(Math.random() * 700)) {
    if (socket.destroyed) return;
    socket.write(bytes.slice(sent, sent += Math.ceil(30000 * Math.random() ** 3)));
  }
  socket.end();
}

function receive(socket, record) {
  const hash = crypto.createHash('sha256');
  Object.assign(record, {kind: 'link', t: now(), size: SIZE, length: 0});
  socket.on('data', chunk => {
    hash.update(chunk);
    record.length += chunk.length;
  });
  socket.on('end', () => record.ending ??= 'end').on('error', error => record.ending ??= error.code);
  socket.on('close', () => log({ending: 'timeout', ...record, end: now(), digest: hash.digest('hex').slice(0, 16)}));
  socket.setTimeout(20000, () => socket.destroy());
}

async function read(socket, count) {
  for (let bytes; !socket.destroyed && !socket.readableEnded; await sleep(5))
    if ((bytes = socket.read(count))) return bytes;
  throw new Error('closed, as by a health check');
}

async function serve(socket) {
  const gateway = socket.remoteAddress.replace('::ffff:', ''), port = socket.remotePort;
  const header = await read(socket, PROXY_HEADER_BYTES), ends = await read(socket, header.readUInt16BE(14));
  const id = String(await read(socket, ID_BYTES));
  receive(socket, {id, way: 'up', gateway, port, source: ends.toString('hex', 0, header[13] == 0x21 ? 16 : 4)});
  await send(socket, `down${id}`);
}

async function open(seconds) {
  for (let n = 0, end = now() + seconds; now() < end; n++) {
    const id = String(n).padStart(ID_BYTES, '0'), source = n % 2 ? `3fff:${300 + n % 200}::9` : `100.65.${n % 200}.9`;
    const socket = net.connect({host: n % 2 ? '2001:db8:5ea::1' : '203.0.113.1', port: 25, localAddress: source, allowHalfOpen: true});
    const record = {id, way: 'down', source};
    receive(socket.on('connect', () => record.port = socket.localPort), record);
    socket.write(id);
    send(socket, `up${id}`);
    await sleep(300);
  }
}

if (role == 'open') open(Number(argument));
else net.createServer({allowHalfOpen: true}, socket => serve(socket.on('error', () => {})).catch(() => socket.destroy())).listen(8083);
