"""A client breaks off a keyed batch on its way to a Python application, and sends it again."""
import sys
import time
from pathlib import Path

import pytest

from rig.certificates import certificate
from rig.client import request_bytes
from rig.shell import spawn, until
from test_application_deploys import mesh_for

SERVER = """
import socketserver, ssl, wsgiref.simple_server as wsgi
def application(request, answer):
    body = request["wsgi.input"].read(int(request.get("CONTENT_LENGTH") or 0))
    with open("paid", "ab") as paid:
        paid.write(body)
    answer("200 OK", [("Content-Length", "4")])
    return [b"paid"]
class Server(socketserver.ThreadingMixIn, wsgi.WSGIServer):
    pass
server = wsgi.make_server("", 8080, application, Server)
if %s:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain("app.pem", "app.key")
    server.socket = context.wrap_socket(server.socket, server_side=True, do_handshake_on_connect=False)
server.serve_forever()
"""


@pytest.mark.parametrize("tls", [True, False])
def test_a_batch_that_is_broken_off_and_sent_again_is_paid_once(tls):
    mesh = mesh_for(tls)
    certificate("app")
    Path("server.py").write_text(SERVER % tls)
    spawn("server", f"{sys.executable} server.py", "app-a")
    mesh.up()
    batch = b"".join(b"payout-%d\n" % n for n in range(50_000))
    with mesh.client().connect() as link:
        link.sendall(request_bytes(key="batch", body=batch)[:400_000])
        time.sleep(1)
    time.sleep(1)
    assert until(lambda: mesh.ask(key="batch", body=batch).label in ("200", "409 key_outcome_lost"), 10)
    times = Path("paid").read_text().count("payout-7\n")
    assert times <= 1
