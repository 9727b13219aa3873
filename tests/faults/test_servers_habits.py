"""Servers whose way with connections costs their clients an answer."""
import sys
import time
from pathlib import Path

import pytest

from rig.mesh import Mesh
from rig.open_bug import excused_if
from rig.shell import background, paced, require, sh, spawn

SERVER = """
import http.server, os, ssl, sys
class Request(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    def do_POST(self):
        body = self.rfile.read(int(self.headers["Content-Length"]))
        if self.path.startswith("/json"):
            self.close_connection = True
            self.wfile.write(b"HTTP/1.1 200 OK\\r\\nContent-Type: application/json\\r\\n\\r\\n" + body)
            return self.path == "/json/crash" and os._exit(1)
        self.close_connection = self.path in ("/unframed", "/crash")
        self.wfile.write(b"HTTP/1.1 200 OK\\r\\n" + (b"" if self.close_connection else b"Content-Length: 4\\r\\n") + b"\\r\\npaid")
        if self.path == "/crash":
            os._exit(1)  # before " nothing"
server = http.server.HTTPServer(("", 8080), Request)
if "tls" in sys.argv:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain("app.pem", "app.key")
    server.socket = context.wrap_socket(server.socket, server_side=True)
server.serve_forever()
"""


def start(extra="", arguments=""):
    """Before a server that takes one connection at a time."""
    mesh = Mesh(own_applications=True, extra=extra)
    Path("server.py").write_text(SERVER)
    spawn("server", f"{sys.executable} server.py {arguments}", "app-a")
    return mesh.up()


def start_with_tls():
    sh("openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=app -keyout app.key -out app.pem "
       "-addext subjectAltName=DNS:app.example")
    mesh = start(f'[gateway.service.payments]\ntls_name = "app.example"\ntls_ca = "{Path("app.pem").resolve()}"\n', "tls")
    require(mesh.ask().status == 200, "an answer with a length failed")
    return mesh


@pytest.mark.open_bug("without TLS's alert, the end of an answer without a length looks like the crash of the next test")
def test_an_answer_that_ends_with_a_bare_close_of_tls_is_passed_on():
    answer = start_with_tls().ask("/unframed")
    with excused_if(answer.label == "502 outcome_unknown"):
        assert answer.status == 200


@pytest.mark.open_bug("without TLS's alert, a whole document looks like the first of several that a crash has cut")
def test_json_needs_no_closing_alert_if_it_is_whole():
    mesh = start_with_tls()
    for size in (1, 300_000):
        body = b'{"paid": [{"note": "%s"}]}' % (b"}" * size)
        answers = [mesh.ask("/json", f"pay-{size}", body) for _ in range(2)]
        with excused_if(answers[0].status in (0, 502) and answers[1].status == 409):
            assert [(answer.label, answer.body == body) for answer in answers] == [("200", True), ("200 replay", True)]
        assert mesh.ask("/json", f"cut-{size}", body[:-1]).status in (0, 502)
        assert mesh.ask("/json", f"cut-{size}", body[:-1]).status == 409


def test_an_answer_that_a_crash_cuts_is_not_passed_on_as_whole():
    assert start_with_tls().ask("/crash").label == "502 outcome_unknown"


@pytest.mark.parametrize("end", [b"\n", b""], ids=["behind_its_newline", "before_its_newline"])
def test_a_first_line_of_json_is_not_taken_for_the_whole_after_a_crash(end):
    mesh = start_with_tls()
    first, retry = (mesh.ask("/json/crash", "batch", b'{"payout": 1, "of": 3}' + end) for _ in range(2))
    assert first.status in (0, 502) and retry.status != 200, (first.label, retry.label)


def test_a_steady_client_does_not_starve_another_at_a_server_with_one_process():
    mesh = start()
    steady = mesh.client()
    background(paced, 5, 8, lambda _: steady.ask())
    time.sleep(2)
    assert max(mesh.ask().took for _ in range(2)) < 2
