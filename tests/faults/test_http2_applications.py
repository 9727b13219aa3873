"""Real servers behind `application_http2`. test_cap.py has the cap behind them."""
import http.client
import os
import random
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from rig.certificates import certificate
from rig.client import Pool, request_bytes, tally
from rig.mesh import Mesh
from rig.network import spread
from rig.open_bug import excused_if
from rig.shell import paced, require, spawn, until
from test_application_deploys import logged, start_nginx

NODE = """
const fs = require('fs'), http2 = require('http2');
const tls = {key: fs.readFileSync('app.key'), cert: fs.readFileSync('app.pem'), allowHTTP1: true};
const server = process.argv[2] ? http2.createSecureServer(tls) : http2.createServer();
let sessions = 0;
process.setMaxListeners(0).on('SIGHUP', () => {});
server.on('session', session => {
  session.number = ++sessions;
  process.once('SIGHUP', () => session.close());
});
server.on('upgrade', (request, socket) => {
  socket.write('HTTP/1.1 101 Switching Protocols\\r\\nUpgrade: websocket\\r\\nConnection: Upgrade\\r\\n\\r\\n');
  socket.on('error', () => {}).write(Buffer.from('\\x81\\x03' + request.httpVersion, 'latin1'));
});
server.on('request', (request, answer) => {
  const {stream, headers, url} = request;
  fs.appendFileSync('ran', `${headers['idempotency-key'] ?? '-'} ${request.httpVersion} ${url}\\n`);
  if (url == '/echo') return request.pipe(answer);
  if (url == '/early') return answer.writeHead(413).end('no');
  request.resume().on('end', () => {
    if (url == '/hints') answer.writeEarlyHints({link: '</a.css>; rel=preload'});
    if (url == '/empty') return answer.writeHead(204).end();
    if (url == '/fail') return answer.writeHead(500).end(String(stream.session.number));
    if (url == '/leak') return answer.writeHead(302, {location: `http://${stream.session.socket.localAddress}/`}).end();
    answer.addTrailers({'x-echo': request.trailers['x-sum'] ?? 'none'});
    answer.setHeader('x-seen', JSON.stringify([headers[':authority'], headers[':scheme'], headers.cookie]));
    answer.end('paid');
  });
}).listen(8080);
"""
GRPC = """
import concurrent.futures, grpc
def pay(request, context):
    if request == b"too much":
        context.abort(grpc.StatusCode.FAILED_PRECONDITION, "declined")
    context.set_trailing_metadata([("receipt", "17")])
    return b"paid " + request
server = grpc.server(concurrent.futures.ThreadPoolExecutor(), [grpc.method_handlers_generic_handler("Payments", {
    "Pay": grpc.unary_unary_rpc_method_handler(pay)})])
server.add_insecure_port("0.0.0.0:8080")
server.start()
server.wait_for_termination()
"""
HAPROXY = """
global
    maxconn 1000
defaults
    mode http
    timeout connect 5s
    timeout client 50s
    timeout server 50s
    http-reuse always
listen app
    bind :8080 proto h2
    server one %s:8081
"""


def mesh_for(tls="", lines="", **settings):
    certificate("app")
    lines += f'tls_name = "app"\ntls_ca = "{Path("app.pem").resolve()}"\n' * bool(tls)
    return Mesh(own_applications=True, extra=f"[gateway.service.payments]\napplication_http2 = true\n{lines}", **settings)


def start_node(tls="", lines=""):
    mesh = mesh_for(tls, lines)
    Path("server.js").write_text(NODE)
    spawn("node", f"node server.js {tls}", "app-a")
    return mesh.up()


def read_until(sock, end):
    text = b""
    while not text.endswith(end):
        text += require(sock.recv(65536), f"it closed after {text}")
    return text


both_ways = pytest.mark.parametrize("tls", ["", "ssl"], ids=["h2c", "tls"])


def pay_through_reloads(mesh, server):
    """The server is 60 ms away, so at each reload several payments are on their way to connections that it has closed."""
    spread(["app-a"], 0.06)
    mesh.up()
    pools = [Pool() for _ in range(20)]
    with ThreadPoolExecutor() as thread:
        sent = thread.submit(paced, 100, 10, lambda n: pools[n % 20].ask(key=f"pay-{n}", timeout=60))
        for _ in range(10):
            time.sleep(0.9)
            server.send_signal(signal.SIGHUP)
    answers = sent.result()
    paid = {f"pay-{n}" for n, answer in enumerate(answers) if answer.status == 200}
    assert until(lambda: paid <= {line[0] for line in logged()}, 60)
    keys = [line[0] for line in logged()]
    assert len(keys) == len(set(keys))
    print(tally(answers))
    # A stall can get a payment refused, which must then not have run.
    assert all(answer.status in (200, 502) or f"pay-{n}" not in keys for n, answer in enumerate(answers))
    assert len(paid) > 500
    return tally(answers)


@both_ways
def test_reloads_of_nginx_run_no_payment_twice_and_spare_those_that_cross_them(tls):
    """None is lost unless a stall delays a GOAWAY. Without the header that goes ahead, none would be spared."""
    mesh = mesh_for(tls)
    lost = pay_through_reloads(mesh, start_nginx(f"server {{ listen 8080 {tls} http2; return 200 paid; }}")).get("502 outcome_unknown", 0)
    assert until(lambda: mesh.metrics("a1")["proxy_refused_streams_total"] > lost, 30)


@pytest.mark.open_bug("Node closes a connection at once unless it has had a whole head, and may then run a request that was on its way")
def test_sessions_that_node_closes_strand_no_key():
    mesh = mesh_for()
    Path("server.js").write_text(NODE)
    labels = pay_through_reloads(mesh, spawn("node", "node server.js", "app-a"))
    with excused_if(labels.get("502 outcome_unknown", 0) <= 200):
        assert "502 outcome_unknown" not in labels


def test_a_payment_that_the_server_behind_haproxy_drops_is_not_sent_again():
    """HAProxy calls the stream refused, though its server has read the payment."""
    mesh = mesh_for()
    mesh.start_application("a", 8081)
    Path("haproxy.cfg").write_text(HAPROXY % mesh.address["app-a"])
    spawn("haproxy", "haproxy -db -f haproxy.cfg", "app-a")
    mesh.up()

    def handle(request):
        request.read_body()
        if request.path != "/drop":
            return request.answer(200, b"paid")
        os.close(request.connection.detach())
        request.close_connection = True
    mesh.handle_with(handle)
    for key in [f"pay-{n}" for n in range(10)]:
        require(mesh.ask().status == 200, "no connection was opened")
        time.sleep(0.02)
        assert (mesh.ask("/drop", key).status, mesh.runs(key)) == (502, 1)


@both_ways
def test_node_gets_requests_and_gives_answers_of_every_shape(tls):
    mesh = start_node(tls, 'health_path = "/health"\n')
    client = mesh.client()
    answer = client.ask(key="pay", headers={"Cookie": "a=1; b=2"})
    assert (answer.body, answer.headers["x-seen"]) == (b"paid", f'["pay.example","{"https" if tls else "http"}","a=1; b=2"]')
    assert client.ask(key="pay", headers={"Cookie": "a=1; b=2"}).label == "200 replay"
    assert logged() == [["pay", "2.0", "/pay"]]
    assert (client.ask(method="HEAD").status, client.ask("/empty").status) == (200, 204)
    assert mesh.address["app-a"] not in client.ask("/leak").headers["location"]
    assert client.ask("/early", body=bytes(100_000)).label == "413"
    assert until(lambda: "- 2.0 /health" in Path("ran").read_text(), 5)

    sock = mesh.client().connect()
    sock.sendall(b"POST /hints HTTP/1.1\r\nHost: a\r\nTE: trailers\r\nConnection: TE\r\nTransfer-Encoding: chunked\r\n\r\n"
                 b"3\r\npay\r\n0\r\nX-Sum: 17\r\n\r\n")
    assert read_until(sock, b"\r\n0\r\nx-echo: 17\r\n\r\n").startswith(b"HTTP/1.1 103 ")


def test_a_connection_is_reused_after_a_body_and_an_error():
    client = start_node().client()

    def session():
        time.sleep(0.03)
        return client.ask("/fail").body
    assert until(lambda: session() == session() == session(), 10)


@both_ways
def test_a_long_body_flows_both_ways_at_once(tls):
    """Neither direction fits the windows and buffers, so each must go on while the other does."""
    body = random.randbytes(24 << 20).translate(bytes(ord("a") + n % 26 for n in range(256)))
    sock = start_node(tls).client().connect(30)
    with ThreadPoolExecutor() as thread:
        thread.submit(sock.sendall, request_bytes("/echo", body=body))
        answer = http.client.HTTPResponse(sock)
        answer.begin()
        assert answer.read() == body


def test_a_websocket_stays_on_http1():
    sock = start_node("ssl").client().connect()
    sock.sendall(request_bytes("/", body=b"", method="GET", headers={"Upgrade": "websocket", "Connection": "Upgrade"}))
    assert read_until(sock, b"\x81\x031.1").startswith(b"HTTP/1.1 101 ")


def test_a_grpc_server_answers_many_calls_on_a_connection_with_their_trailers():
    """It ends a connection that sends PINGs which it finds needless."""
    mesh = mesh_for()
    Path("server.py").write_text(GRPC)
    spawn("grpc", f"{sys.executable} server.py", "app-a")
    sock = mesh.up().client().connect()
    fields = {"Content-Type": "application/grpc", "TE": "trailers", "Connection": "TE"}

    def call(message):
        sock.sendall(request_bytes("/Payments/Pay", body=len(message).to_bytes(5, "big") + message, headers=fields))
        text = b""
        while b"grpc-status" not in text or not text.endswith(b"\r\n\r\n"):
            text += require(sock.recv(65536), f"it closed after {text}")
        return text
    for n in range(100):
        answer = call(b"%d" % n)
        assert b"paid %d" % n in answer and b"grpc-status: 0\r\n" in answer and b"receipt: 17\r\n" in answer
        assert b"grpc-status: 9\r\n" in call(b"too much")


def test_a_server_of_http1_gets_no_payment_and_leaves_the_key_free():
    mesh = Mesh().up()
    mesh.extra = "[gateway.service.payments]\napplication_http2 = true\n"
    mesh.init()
    mesh.reload()
    assert until(lambda: "failing its health check over HTTP/2" in mesh.log("a1"), 10)
    assert (mesh.ask(key="pay").status, mesh.runs("pay")) in [(503, 0), (0, 0)]
    mesh.extra = ""
    mesh.init()
    mesh.reload()
    assert until(lambda: mesh.ask(key="pay").label == "200", 10)
