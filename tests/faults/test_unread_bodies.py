"""A request body that its handler leaves unread must not become part of the next client's request."""
import contextlib
import sys
import time
from pathlib import Path

import pytest

from rig.application import Application, Request, pay
from rig.client import request_bytes, tally
from rig.mesh import Mesh
from rig.open_bug import excused_if
from rig.shell import paced, require, sh, spawn, until

ONE_WORKER = "[gateway]\nworkers = 1\nmax_connections = 10000\n"
BODIES = [b"{}", b"GET /other HTTP/1.1\r\nX: ", b"GET /other HTTP/1.1\r\n\r\n", b"GET /other\r\n\r\n"]


def trial_result(mesh):
    return next((name.split('result="')[1].split('"')[0] for name in mesh.metrics("a1") if "application_reusable" in name), None)


def post_until(mesh, condition):
    """Steadily, as it takes for a trial."""
    client = mesh.client()
    return until(lambda: [client.ask() for _ in range(5)] and condition(), 30, 0.1)


def reuses(mesh, path="/pay"):
    """Whether 20 POSTs take few new connections. Health checks open some too."""
    def opened():
        return int(sh("nstat -asz TcpActiveOpens", "a1").split()[-2])
    before, client = opened(), mesh.client()
    require(len(tally([client.ask(path) for _ in range(20)])) == 1, "equal requests had different answers")
    return opened() - before < 5


def ignores_body_at_one_path(status):
    return lambda request: request.answer(status, request.path.encode()) if request.path in ("/unread", "/other") else pay(request)


def payments_behind_unread_bodies(mesh, status=200):
    outcomes = []
    for number, body in enumerate(BODIES):
        paced(10, 0.5, lambda _: mesh.ask())
        require(mesh.ask("/unread", body=body).status == status, "the handler gave another answer")
        answer = mesh.ask(key=f"pay-{number}")
        outcomes.append((answer.label, f"pay-{number}".encode() in answer.body, mesh.runs(f"pay-{number}")))
    return set(outcomes)


@pytest.mark.parametrize("status, server", [(401, "rig"), (200, "BaseHTTP/0.6"), (200, "rig")])
def test_a_body_that_was_left_unread_spoils_no_other_payment(status, server, monkeypatch):
    """The handler reads the trial's body."""
    for name, value in {"server_version": server, "checks_lengths": False, "skips_bodies": False}.items():
        monkeypatch.setattr(Request, name, value)
    mesh = Mesh(extra=ONE_WORKER).up()
    mesh.handle_with(ignores_body_at_one_path(status))
    paced(40, 3, lambda _: mesh.ask())
    assert payments_behind_unread_bodies(mesh, status) == {("200", True, 1)}
    assert trial_result(mesh) == "ignores_length"


def test_a_payment_behind_an_unread_body_gets_its_own_answer(monkeypatch):
    """The server checks lengths, and still skips nothing."""
    monkeypatch.setattr(Request, "skips_bodies", False)
    mesh = Mesh(extra=ONE_WORKER).up()
    mesh.handle_with(lambda request: pay(request) if request.path == "/pay" else request.answer(200, request.path.encode()))
    paced(40, 3, lambda _: mesh.ask())
    assert payments_behind_unread_bodies(mesh) == {("200", True, 1)}
    assert trial_result(mesh) == "keeps_body"
    assert until(lambda: "another status behind an unread body" in mesh.must("status"), 10)


def test_a_server_does_not_inherit_the_trial_of_the_one_that_it_replaces(monkeypatch):
    mesh = Mesh(extra=ONE_WORKER).up()
    require(post_until(mesh, lambda: reuses(mesh)), "the first server's connections were not reused")
    mesh.applications["a", 8080].stop()
    monkeypatch.setattr(Request, "checks_lengths", False)
    monkeypatch.setattr(Request, "skips_bodies", False)
    time.sleep(0.05)  # far less than a server takes to start
    Application("app-a", mesh.address["app-a"], 8080, "a", mesh.receipts).handle = ignores_body_at_one_path(200)
    assert payments_behind_unread_bodies(mesh) == {("200", True, 1)}


NODE = "require('http').createServer((request, answer) => answer.writeHead(request.url == '/decline' ? 402 : 200).end('x')).listen(%d)"
NGINX = """daemon off; user root; pid pid; error_log stderr; events {}
http { access_log off; client_body_temp_path bodies; proxy_temp_path answers; server { listen 8080; %s } }"""
HAPROXY = "defaults\n mode http\n timeout connect 5s\n timeout client 5s\n timeout server 5s\nlisten a\n bind :8080\n server a 127.0.0.1:8081\n"
WAITRESS = """import waitress
def serve(request, start):
    start("402 No" if request["PATH_INFO"] == "/decline" else "200 OK", [("Content-Length", "1")])
    return [b"x"]
waitress.serve(serve, port=8080)
"""
AIOHTTP = """from aiohttp import web
async def serve(request):
    return web.Response(status=402 if request.path == "/decline" else 200)
application = web.Application()
application.router.add_post("/{path}", serve)
web.run_app(application, port=8080)
"""
SOUND_SERVERS = {
    "node": ("node server.js", NODE % 8080),
    "nginx": ("nginx -p . -e stderr -c nginx.conf", NGINX % "location / { return 200; } location /decline { return 402; }"),
    "nginx-proxy": ("nginx -p . -e stderr -c nginx.conf", NGINX % "location / { proxy_pass http://127.0.0.1:8081; }"),
    "haproxy": ("haproxy -n 100 -f haproxy.cfg", HAPROXY),
    "waitress": (f"{sys.executable} server.py", WAITRESS),
    "aiohttp": (f"{sys.executable} server.py", AIOHTTP),
}


@pytest.mark.parametrize("kind", SOUND_SERVERS)
def test_a_sound_server_keeps_its_connection_after_accepted_and_declined_posts(kind):
    mesh = Mesh(own_applications=True, extra=ONE_WORKER)
    command, text = SOUND_SERVERS[kind]
    Path(command.split()[-1]).write_text(text)
    Path("behind.js").write_text(NODE % 8081)
    spawn("behind", "node behind.js", "app-a")
    spawn(kind, command, "app-a")
    mesh.up()
    post_until(mesh, lambda: mesh.ask().status == 200 and trial_result(mesh) == "passed")
    assert trial_result(mesh) == "passed"
    assert post_until(mesh, lambda: reuses(mesh) and reuses(mesh, "/decline"))


@pytest.mark.parametrize("trial_status, status", [(501, 200), (404, 401), pytest.param(404, 200, marks=pytest.mark.open_bug(
    "the proxy passes the trial, and nothing shows that the handler has not read the body"))])
def test_an_unread_body_spoils_no_payment_behind_a_proxy_that_hides_its_servers_closing(trial_status, status, monkeypatch):
    monkeypatch.setattr(Request, "skips_bodies", False)
    monkeypatch.setattr(Request, "do_OPTIONS", lambda request: (request.read_body(), request.send_error(trial_status)))
    mesh = Mesh(own_applications=True, extra=ONE_WORKER)
    mesh.start_application(port=8081)
    mesh.handle_with(ignores_body_at_one_path(status))
    Path("haproxy.cfg").write_text(HAPROXY.replace("127.0.0.1", mesh.address["app-a"]))
    spawn("haproxy", SOUND_SERVERS["haproxy"][0], "app-a")
    mesh.up()
    require(post_until(mesh, lambda: reuses(mesh) or trial_result(mesh) == "unanswered"), "no trial ran")
    client, labels = mesh.client(), set()
    for key in map("pay-{}".format, range(20)):
        client.ask("/unread", body=b"{}")
        answer = client.ask(key=key)
        assert (key.encode() in answer.body, mesh.runs(key)) == ((True, 1) if answer.status == 200 else (False, 0))
        labels.add(answer.label)
    with excused_if(labels <= {"200", "501"}):
        assert labels == {"200"}


HTTP_SERVER = """
import http.server, os
class Request(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    def do_POST(self):
        os.write(1, f"ran {self.path}\\n".encode())
        self.send_response(200)
        self.send_header("Content-Length", "0")
        self.end_headers()
    do_GET = do_POST
    def finish(self):
        os.write(1, f"closed behind {getattr(self, 'path', '')}\\n".encode())
http.server.ThreadingHTTPServer(("", 8080), Request).serve_forever()
"""


def test_an_unread_body_is_not_run_as_requests():
    def is_served(method):
        with contextlib.suppress(OSError), mesh.client().connect(60) as sock:
            sock.sendall(request_bytes(f"/outer-{method}", method=method, body=request_bytes("/inner", body=b"")))
            return sock.recv(100).startswith(b"HTTP/1.1 200")
    mesh = Mesh(own_applications=True)
    Path("server.py").write_text(HTTP_SERVER)
    spawn("server", f"{sys.executable} server.py", "app-a")
    mesh.up()
    for method in ("GET", "POST"):
        assert until(lambda: is_served(method), 60)
        assert until(lambda: f"closed behind /outer-{method}" in mesh.log("server") or "/inner" in mesh.log("server"), 60)
    assert "/inner" not in mesh.log("server")
