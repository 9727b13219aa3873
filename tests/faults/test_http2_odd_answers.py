"""Applications that answer over HTTP/2 early, or with a status that does not exist."""
import sys
from pathlib import Path

from rig.http2 import http2_mesh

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
