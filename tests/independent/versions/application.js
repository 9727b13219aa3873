/* eslint-env node */
// application.js ORIGIN KIND: logs every head and every run, and removes no duplicates.
// KIND is `plain` or `fickle` for HTTP/2, and `http1` or `behind` (nginx) for HTTP/1.1.
const crypto = require('crypto'), fs = require('fs'), http = require('http'), http2 = require('http2');
const net = require('net'), {Duplex} = require('stream');
const {now, logTo, digest, filler} = require('./common.js');
const [origin, kind] = process.argv.slice(2), log = logTo(`application-${origin}`);
const {NGHTTP2_REFUSED_STREAM: REFUSED, NGHTTP2_INTERNAL_ERROR: FAILED} = http2.constants, PING = 6, GRPC = 'application/grpc';
const own = fs.readFileSync(`address-${origin}`, 'utf8'), wallZero = Date.now() / 1000 - now();

// What a fickle server does with one request in 25 each. The first two do not run it.
const HABITS = ['refuse', 'exclude', 'goaway', 'hang up', 'reset', 'refuse late'];

function endCall(response, message) {
  const prefix = Buffer.alloc(5);
  prefix.writeUInt32BE(message.length, 1);
  response.setHeader('content-type', GRPC);
  response.addTrailers({'grpc-status': 0});
  response.end(Buffer.concat([prefix, Buffer.from(message)]));
}

function serve(request, response) {
  const {headers, stream} = request, session = stream?.session, id = headers['x-payment'], chunks = [];
  const t = headers['x-read-at'] ? headers['x-read-at'] - wallZero : now();
  const habit = kind == 'fickle' && id ? HABITS[Math.floor(Math.random() * 25)] : undefined;
  log({kind: 'head', t, origin, habit});
  request.on('error', () => {});
  if (habit == 'refuse') return stream.close(REFUSED);
  if (habit == 'exclude' && stream.id > 1) return session.goaway(0, stream.id - 2);
  request.on('data', chunk => chunks.push(chunk)).on('end', () => {
    if (!id) return response.end();
    if (request.aborted) return;
    const nonce = crypto.randomBytes(8).toString('hex');
    log({kind: 'run', t, whole: now(), origin, id, nonce, attempt: headers['x-attempt'], body: digest(Buffer.concat(chunks)),
         source: headers['x-forwarded-for'], cookie: headers.cookie, habit});
    if (habit == 'goaway') session.close();
    if (habit == 'hang up') return session.destroy();
    if (habit == 'reset') return stream.close(FAILED);
    if (habit == 'refuse late') return setTimeout(() => stream.close(REFUSED), 200);  // as HAProxy does
    setTimeout(() => {
      if (stream?.destroyed) return;
      response.setHeader('x-nonce', nonce);
      if (headers['content-type'] == GRPC) return endCall(response, filler(nonce, headers['x-size']));
      if (!headers['x-leak']) return response.end(filler(nonce, headers['x-size']));
      const url = `http://${own.includes(':') ? `[${own}]` : own}:8080/`;
      response.writeHead(500, {location: url, 'content-type': 'text/plain', trailer: 'x-backend'});
      response.addTrailers({'x-backend': own});
      response.write(`cannot reach ${url.slice(0, 13)}`);
      setTimeout(() => response.end(url.slice(13)), 5);
    }, headers['x-delay']);
  });
}

// Node acknowledges a PING before it refuses the stream ahead of it, and then nothing would ever be sent again.
function withPingsLast(socket) {
  let unsent = Buffer.alloc(0), timer;
  const flush = () => {
    const frames = [];
    for (let size; unsent.length >= 9 && (size = 9 + unsent.readUIntBE(0, 3)) <= unsent.length; unsent = unsent.subarray(size))
      frames.push(unsent.subarray(0, size));
    socket.write(Buffer.concat(frames.sort((one, other) => (one[3] == PING) - (other[3] == PING))));
    timer = undefined;
  };
  const inner = new Duplex({read() {}, write(chunk, _, done) {
    unsent = Buffer.concat([unsent, chunk]);
    if (!timer) timer = setTimeout(flush, 3);
    done();
  }});
  inner.on('error', () => {}).on('close', () => setTimeout(() => socket.end(), 10)).on('finish', () => inner.destroy());
  socket.on('data', chunk => inner.push(chunk)).on('error', () => {}).on('close', () => inner.destroy());
  return inner;
}

http2.createServer(serve).on('sessionError', () => {}).listen(8082);  // for gRPC
if (kind == 'behind') http.createServer({keepAliveTimeout: 0}, serve).listen(8081, '127.0.0.1');
else if (kind == 'http1') http.createServer({keepAliveTimeout: 0}, serve).listen(8080);
else {
  const server = http2.createServer(serve).on('sessionError', () => {});
  if (kind == 'plain') server.listen(8080);
  else net.createServer({noDelay: true}, socket => server.emit('connection', withPingsLast(socket))).listen(8080);
}
