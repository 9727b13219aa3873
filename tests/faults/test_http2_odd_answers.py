"""Applications that answer over HTTP/2 early, or with a status that does not exist."""
import sys
from pathlib import Path

import pytest

from rig.http2 import http2_mesh, node, node_mesh, ran
from rig.shell import require, until

IN_ONE_PACKET = r"""
import socketserver, sys
def frame(kind, flags, stream, payload=b""):
    return len(payload).to_bytes(3, "big") + bytes([kind, flags]) + stream + payload
class Handler(socketserver.StreamRequestHandler):
    def handle(self):
        self.wfile.write(frame(4, 0, bytes(4)))
        self.rfile.read(24)
        while header := self.rfile.read(9):
            payload = self.rfile.read(int.from_bytes(header[:3], "big"))
            if header[3] < 2:
                stream, status = header[5:], payload if payload.isdigit() else b"200"
            if header[3] == 6:
                self.wfile.write(frame(6, 1, bytes(4), payload) + frame(1, 5, stream, b"\x08\x03" + status))
socketserver.ThreadingTCPServer(("", int(sys.argv[1])), Handler).serve_forever()
"""


def test_a_status_over_599_harms_no_other_client():
    """The server answers with the status that the body names, all in the packet that acknowledges the PING."""
    Path("server.py").write_text(IN_ONE_PACKET)
    mesh = http2_mesh(f"{sys.executable} server.py", lines="[gateway]\nworkers = 1\n")
    bystander = mesh.client()
    assert [bystander.ask().status, mesh.ask(body=b"600").status, bystander.ask().status] == [200, 502, 200]


ACCEPTS_EARLY = """
const fs = require('fs'), {Writable, pipeline} = require('stream');
require('http2').createServer((request, answer) => {
  const [, status, pause] = request.url.split('/');
  if (!status) return request.on('error', () => {}).resume().on('end', () => answer.end());
  let size = 0;
  const disk = new Writable({write(part, _, done) { size += part.length; setTimeout(done, 20); }});
  setTimeout(() => pipeline(request, disk, () => fs.appendFileSync('ran', size + '\\n')), 1000 * pause);
  request.pause().on('data', () => {});
  request.read(0);
  answer.writeHead(+status).end('accepted');
}).listen(process.argv[2]);
"""


@pytest.mark.parametrize("status, pause, size", [(202, 0, 200_000), (202, 0, 1_000_000), (202, 3, 60_000), (200, 3, 60_000)])
def test_an_application_that_accepts_early_gets_all_of_the_body(status, pause, size):
    require(node_mesh(ACCEPTS_EARLY).ask(f"/{status}/{pause}", "batch", body=bytes(size)).status == status, "it was not accepted")
    assert until(ran, 15) == [str(size)]


BREAKS_OFF = """
const session = require('http2').connect(process.argv[2]);
session.request({':method': 'POST', ':path': '/202/4'}).resume().end(Buffer.alloc(60000)).on('close', () => setTimeout(() => {
  session.request({':method': 'POST', ':path': '/'}).write(Buffer.alloc(400000), () => setTimeout(process.exit, 500));
}, 50));
"""


def test_an_upload_that_is_broken_off_spares_the_body_before_it():
    """Both take the same connection to the application."""
    node_mesh(ACCEPTS_EARLY)
    require(node(BREAKS_OFF) == "", "the client failed")
    assert until(ran, 15) == ["60000"]


def test_a_restart_spares_a_body_that_was_accepted_and_is_still_unread():
    mesh = node_mesh(ACCEPTS_EARLY)
    require(mesh.ask("/202/10", "batch", body=bytes(60_000)).status == 202, "it was not accepted")
    mesh.must("restart a1")
    assert until(ran, 20) == ["60000"]


HINTS = """
require('http2').createServer().on('stream', (stream, head) => {
  const is_batch = head[':path'] == '/batch';
  if (is_batch) stream.additionalHeaders({':status': 103, link: '</a.css>; rel=preload'});
  const answer = () => stream.destroyed || stream.respond({}, {endStream: true});
  setTimeout(() => stream.resume(), is_batch ? 100 : 0);
  stream.on('error', () => {}).on('end', () => setTimeout(answer, is_batch ? 3000 : 0));
}).listen(process.argv[2]);
"""
PAIR = """
const session = require('http2').connect(process.argv[2]);
const ask = (path, size) => new Promise(done => session.request({':method': 'POST', ':path': path})
  .on('response', head => done(head['seawall-status'] ?? head[':status'])).resume().end(Buffer.alloc(size)));
Promise.all([ask('/batch', 200000), ask('/pay', 10)]).then(all => { console.log(all.join(' ')); session.close(); });
"""


def test_early_hints_do_not_keep_a_request_from_being_confirmed():
    node_mesh(HINTS)
    assert node(PAIR) == "200 200"
