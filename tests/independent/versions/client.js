/* eslint-env node */
// client.js RATE SECONDS: pays over both families and both versions, and logs every attempt.
// A retry, a race or a repeat takes any other connection. A few connections are far busier than the rest.
const fs = require('fs'), http2 = require('http2'), https = require('https'), tls = require('tls');
const {setTimeout: sleep} = require('timers/promises');
const {now, logTo, digest, filler} = require('./common.js');
const [rate, seconds] = process.argv.slice(2).map(Number), log = logTo('client');
const secureContext = tls.createSecureContext({ca: fs.readFileSync('tls.pem')});
const pick = list => list[Math.floor(Math.random() * list.length)], chance = share => Math.random() < share;
let connections = 0, attempts = 0;

const seats = Array.from({length: 240}, (_, n) => ({
  version: n % 3 == 2 || process.env.SETTING == 'none' ? 1 : 2,
  host: n % 2 ? '2001:db8:5ea::1' : '203.0.113.1',
  source: n % 2 ? `3fff:${n}:1::7` : `100.64.${n}.7`}));
const anySeat = () => seats[Math.floor(seats.length * Math.random() ** 2)];
const connect = seat => tls.connect({host: seat.host, port: 443, localAddress: seat.source, secureContext, checkServerIdentity() {},
                                     ALPNProtocols: [seat.version == 2 ? 'h2' : 'http/1.1']});

function openStream(seat, headers, record, onHead) {
  if (!seat.session || seat.session.closed || seat.session.destroyed) {
    const socket = seat.socket = connect(seat).on('error', () => socket.hasFailed = true);
    seat.session = http2.connect('https://pay.example', {createConnection: () => socket}).on('error', () => {});
    seat.connection = ++connections;
  }
  record.connection = seat.connection;
  const {socket} = seat;  // After a GOAWAY, Node ends a reset connection's streams as if they were whole.
  const stream = seat.session.request({':method': 'POST', ':path': '/pay', ...headers, cookie: headers.cookie.split('; ')});
  stream.on('close', () => Object.assign(record, {stream: stream.id, code: stream.rstCode}));
  return stream.on('response', fields => onHead(fields[':status'], fields, stream, () => !stream.rstCode && !socket.hasFailed))
               .on('trailers', fields => record.trailers = fields);
}

function openRequest(seat, headers, record, onHead) {
  seat.agent ??= Object.assign(new https.Agent({keepAlive: true}), {createConnection: () => connect(seat)});
  return https.request({agent: seat.agent, method: 'POST', path: '/pay', headers: {host: 'pay.example', ...headers}}, response => {
    response.on('error', () => {}).on('end', () => record.trailers = response.trailers);
    onHead(response.statusCode, response.headers, response, () => response.complete);
  });
}

function attempt(payment, seat, patience = 8000) {
  const record = {kind: 'attempt', attempt: String(++attempts), id: payment.id, t: now(), version: seat.version, source: seat.source};
  const headers = {...payment.headers, 'x-attempt': record.attempt, 'content-length': payment.body.length};
  return new Promise(resolve => {
    const chunks = [];
    let isWhole = () => false;
    const request = (seat.version == 2 ? openStream : openRequest)(seat, headers, record, (status, fields, body, test) => {
      Object.assign(record, {status, fields});
      body.on('data', chunk => chunks.push(chunk)).on('end', () => isWhole = test);
    });
    const timer = setTimeout(() => {
      record.error = patience < 8000 ? 'cancelled' : 'timeout';
      if (seat.version == 2) request.close(http2.constants.NGHTTP2_CANCEL);
      if (record.error == 'timeout' && seat.connection == record.connection) seat.session?.close();
      request.destroy();
    }, patience);
    request.on('error', error => record.error ??= error.code).on('close', () => setImmediate(() => {
      clearTimeout(timer);
      const body = Buffer.concat(chunks);
      log(Object.assign(record, {end: now(), whole: isWhole() && !record.error, answer: digest(body), text: body.length < 90 ? `${body}` : ''}));
      resolve(record);
    }));
    request.end(payment.body, () => setTimeout(() => record.sent = now(), 1));
  });
}

async function pay(n, seat) {
  const id = `p${n}`, isKeyed = chance(0.85), size = chance(0.02) ? 200000 : pick([100, 600, 600, 9000]);
  const payment = {id, body: filler(id, chance(0.01) ? 300000 : pick([20, 200, 200, 1000, 5000])), headers: {
    'x-payment': id, 'x-size': size, 'x-delay': pick([0, 0, 5, 30, 30, 300]), authorization: `Bearer m${n % 7}`, cookie: `a=${n}; b=2`,
    ...isKeyed && {'idempotency-key': id}, ...chance(0.04) && {'x-leak': 1}}};
  log({kind: 'payment', id, keyed: isKeyed, body: digest(payment.body), length: payment.body.length, size, leak: 'x-leak' in payment.headers});
  if (isKeyed && chance(0.06)) attempt(payment, anySeat());
  for (let tries = 0; tries < 4; tries++) {
    const {whole, status} = await attempt(payment, tries ? anySeat() : seat, chance(0.04) ? Math.random() * 40 : 8000);
    if (!isKeyed || whole && status != 409 && (status < 502 || status > 504) && !chance(0.2)) return;
    await sleep(1000 + Math.random() * 4000 * (tries + 1));
  }
}

(async () => {
  const began = now();
  for (let n = 0; n < rate * seconds;) {
    if (began + n / rate > now()) await sleep((began + n / rate - now()) * 1000);
    const seat = anySeat(), late = now() - began - n / rate;
    if (late > 0.5) log({kind: 'stall', late});
    for (let left = pick([1, 1, 1, 2, 5]); left; left--) pay(n++, seat);
  }
  await sleep(12000);
  process.exit();
})();
