"""A request runs before the next one on its HTTP/2 connection."""
import time

import pytest

from rig.frames import DATA, END_STREAM, FrameClient, call_head, frame, grpc_message
from rig.http2 import mesh_by, node, node_mesh, ran
from rig.shell import require

SERVER = """
require('http2').createServer((request, answer) => {
  if (request.url.startsWith('/batch')) answer.writeHead(200);
  const run = () => { require('fs').appendFileSync('ran', request.url + '\\n'); answer.end(); };
  setTimeout(() => request.resume().on('end', run), {'/batch': 100, '/batch-long': 400, '/long': 400}[request.url] ?? 0);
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

# The payment begins once the upload has been sent. A call in between overlaps that.
IN_TURN = """
const session = require('http2').connect(process.argv[2]), path = process.argv[3];
const open = path => session.request({':method': 'POST', ':path': path}).resume();
const closed = stream => new Promise(done => stream.on('close', done)), upload = open(path), all = [closed(upload)];
upload.end(Buffer.alloc(300000), () => session.ping(() =>
  Promise.all([...all, closed(open('/behind' + path).end('pay'))]).then(() => session.close())));
all.push(closed(open('/beside').end()));
"""


def assert_ran_in_order(*paths):
    assert tuple(path for path in ran() if path in paths) == paths


def test_a_request_whose_server_sends_its_head_first_is_not_overtaken():
    node_mesh(SERVER)
    assert node(PAIR) == "200 200"
    assert_ran_in_order("/batch", "/pay")


def test_a_unary_call_that_takes_a_round_trip_to_arrive_is_not_overtaken():
    client, message = FrameClient(node_mesh(SERVER)), grpc_message(bytes(20_000))
    client.send(call_head(1, "/first") + frame(DATA, 0, 1, message[:10_000])
                + call_head(3, "/second") + frame(DATA, END_STREAM, 3, grpc_message(b"pay")))
    time.sleep(0.3)
    client.send(frame(DATA, END_STREAM, 1, message[10_000:]))
    require(client.read_until(lambda: client.ended == {1, 3}), "a call did not end")
    assert_ran_in_order("/first", "/second")


@pytest.mark.parametrize("way", ["at_home", "by_detour"])
def test_an_upload_that_was_wholly_sent_arrives_whole_before_the_next_request(way):
    mesh_by(way, SERVER)
    for path in ("/long", "/batch-long"):
        node(IN_TURN, path)
        assert_ran_in_order(path, f"/behind{path}")
