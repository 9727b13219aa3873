"""A client breaks off an upload that its application has yet to read."""
import sys
import time
from pathlib import Path

import pytest

from rig.certificates import certificate
from rig.client import request_bytes
from rig.mesh import Mesh
from rig.shell import require, spawn, until

SERVER = """
import http.server, ssl, sys, time
class Handler(http.server.BaseHTTPRequestHandler):
    protocol_version = 'HTTP/1.1'
    def do_GET(self):
        self.send_response(200)
        self.send_header('Content-Length', 0)
        self.end_headers()
    def do_POST(self):
        print('began', self.path, flush=True)
        time.sleep(3)
        print('read', len(self.rfile.read(int(self.headers['Content-Length']))), flush=True)
        self.do_GET()
server = http.server.ThreadingHTTPServer(('', 8080), Handler)
if sys.argv[1] == 'tls':
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain('app.pem', 'app.key')
    server.socket = tls.wrap_socket(server.socket, server_side=True, do_handshake_on_connect=False)
server.serve_forever()
"""


def cut_and_retry(kind):
    """Returns the retry's label, and the reads of a body that ended without an error."""
    certificate("app")
    tls = f'[gateway.service.payments]\ntls_name = "pay.example"\ntls_ca = "{Path("app.pem").resolve()}"\n'
    mesh = Mesh(own_applications=True, extra=tls if kind == "tls" else "")
    Path("server.py").write_text(SERVER)
    spawn("app", f"{sys.executable} server.py {kind}", "app-a")
    client, body = mesh.up().client(), b"x" * 2_000_000
    client.connect().sendall(request_bytes("/batch", "batch", body)[:400_000])
    require(until(lambda: "began /batch" in mesh.log("app"), 60), "it did not arrive")
    client.close()
    time.sleep(4)
    label = until(lambda: mesh.ask("/batch", "batch", body).label.removeprefix("409 key_running"), 60)
    return label, [line for line in mesh.log("app").splitlines() if line.startswith("read ")]


@pytest.mark.parametrize("kind", ["plain", "tls"])
def test_a_cut_upload_neither_looks_whole_to_a_busy_server_nor_runs_again(kind):
    assert cut_and_retry(kind) == ("409 key_outcome_lost", [])
