"""A short request runs before the next one on its HTTP/2 connection."""
import time

import pytest

from rig.frames import DATA, END_STREAM, FrameClient, call_head, frame, grpc_message
from rig.http2 import node, node_mesh, ran
from rig.open_bug import excused_if
from rig.shell import require

SERVER = """
require('http2').createServer((request, answer) => {
  if (request.url == '/batch') answer.writeHead(200);
  const run = () => { require('fs').appendFileSync('ran', request.url + '\\n'); answer.end(); };
  setTimeout(() => request.resume().on('end', run), request.url == '/batch' ? 100 : 0);
}).listen(process.argv[2]);
"""

PAIR = """
const session = require('http2').connect(process.argv[2]);
const ask = (path, size) => new Promise(done => {
  const stream = session.request({':method': 'POST', ':path': path, 'idempotency-key': path});
  stream.on('response', head => stream.on('close', () => done(head['seawall-status'] ?? head[':status']))).resume().end(Buffer.alloc(size));
});
Promise.all([ask('/batch', 200000), ask('/pay', 10)]).then(all => { console.log(all.join(' ')); session.close(); });
"""


def assert_ran_in_order(*paths):
    order = tuple(path for path in ran() if path in paths)
    with excused_if(order == paths[::-1]):
        assert order == paths


@pytest.mark.open_bug("a response's head passes the turn, even while the request's body waits")
def test_a_request_whose_server_sends_its_head_first_is_not_overtaken():
    node_mesh(SERVER)
    assert node(PAIR) == "200 200"
    assert_ran_in_order("/batch", "/pay")


@pytest.mark.open_bug("an unkeyed gRPC call that takes over 20 ms to arrive is taken for a stream")
def test_a_unary_call_that_takes_a_round_trip_to_arrive_is_not_overtaken():
    client, message = FrameClient(node_mesh(SERVER)), grpc_message(bytes(20_000))
    client.send(call_head(1, "/first") + frame(DATA, 0, 1, message[:10_000])
                + call_head(3, "/second") + frame(DATA, END_STREAM, 3, grpc_message(b"pay")))
    time.sleep(0.3)
    client.send(frame(DATA, END_STREAM, 1, message[10_000:]))
    require(client.read_until(lambda: client.ended == {1, 3}), "a call did not end")
    assert_ran_in_order("/first", "/second")
