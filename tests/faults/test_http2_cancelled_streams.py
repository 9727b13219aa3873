"""A keyed stream is heard out after its client has cancelled it."""
from rig.http2 import node, node_mesh

EVENTS = """
require('http2').createServer((request, answer) => request.resume().on('end', () => {
  if (request.url != '/watch') return answer.end();
  answer.writeHead(200, {'content-type': 'text/event-stream'}).write('data: 1\\n\\n');
})).listen(process.argv[2]);
"""
WATCHER = """
let session;
function watch(key) {
  if (!session || session.closed) session = require('http2').connect(process.argv[2]);
  const stream = session.request({':method': 'POST', ':path': '/watch', 'idempotency-key': key}).end('orders');
  return new Promise(done => stream.on('error', error => done(error.message)).on('response', head => {
    stream.close(require('http2').constants.NGHTTP2_CANCEL);
    setTimeout(done, 40, head[':status']);
  }));
}
(async () => {
  const seen = new Set();
  for (let n = 0; n < 150; n++) seen.add(await watch('watch-' + n));
  console.log([...seen].join());
  process.exit();
})();
"""


def test_cancelled_keyed_streams_cost_their_client_no_later_request():
    node_mesh(EVENTS)
    assert node(WATCHER) == "200"
