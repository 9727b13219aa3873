"""Ordinary days behind the gateway: nginx is reloaded, a server is stopped, and connections run short."""
import os
import signal
import socket
import struct
import time
from pathlib import Path

import pytest

from rig.certificates import certificate
from rig.client import Pool, request_bytes, tally
from rig.mesh import Mesh, Service
from rig.network import spread
from rig.shell import paced, require, sh, spawn, until

NGINX = """
daemon off; user root; worker_processes 1; pid pid; error_log stderr crit;
events { worker_connections 4096; }
http {
    log_format short '$http_idempotency_key $connection $ssl_session_reused'; access_log ran short;
    client_body_temp_path bodies; proxy_temp_path answers;
    fastcgi_temp_path unused; uwsgi_temp_path unused; scgi_temp_path unused;
    ssl_certificate app.pem; ssl_certificate_key app.key; ssl_protocols %s;
    %s
}
"""
NODE = """
require('http').createServer((request, answer) => request.resume().on('end', () => {
  if (request.url != '/events') return setTimeout(() => answer.end('paid'), 100);
  answer.writeHead(200, {'Content-Type': 'text/event-stream'}).write('data: hello\\n\\n');
})).listen(Number(process.argv[2]));
"""


def start_nginx(servers, protocol="TLSv1.3"):
    certificate("app")
    Path("nginx.conf").write_text(NGINX % (protocol, servers))
    return spawn("nginx", "nginx -p . -e stderr -c nginx.conf", "app-a")


def start_node(port):
    Path("server.js").write_text(NODE)
    return spawn("node", f"node server.js {port}", "app-a")


def mesh_for(tls):
    settings = f'[gateway.service.payments]\ntls_name = "app"\ntls_ca = "{Path("app.pem").resolve()}"\n'
    return Mesh(own_applications=True, extra=settings if tls else "")


def logged():
    return [line.split() for line in Path("ran").read_text().splitlines() if not line.startswith("-")]


def pay(rate, seconds, prefix):
    pool = Pool()
    return paced(rate, seconds, lambda n: pool.ask("/pay", f"{prefix}-{n}"))


def open_streams(mesh, count):
    streams = [mesh.client().connect() for _ in range(count)]
    for stream in streams:
        stream.sendall(request_bytes("/events", body=b"", method="GET"))
        stream.recv(1000)
    return streams


@pytest.mark.parametrize("tls", ["", "ssl"], ids=["plain", "tls"])
def test_a_payment_that_crosses_a_reload_of_nginx_runs_once_or_is_called_lost(tls):
    """The close takes 0.15 s to arrive, and the payment is sent meanwhile. None is lost."""
    mesh = mesh_for(tls)
    nginx = start_nginx(f"server {{ listen 8080 {tls}; return 200 $connection_requests:$remote_port; }}")
    mesh.up()
    spread(["app-a"], 0.3)
    client = mesh.client()

    def port_of_a_reused_connection():
        count, _, port = client.ask("/", method="GET").body.decode().partition(":")
        return count.isdigit() and int(count) > 1 and port
    paid = []
    for key in [f"pay-{n}" for n in range(3)]:
        require(port := until(port_of_a_reused_connection, 20, 0.25), "no connection is reused")
        nginx.send_signal(signal.SIGHUP)
        require(until(lambda: not sh(f"ss -Htn state established dport = :{port}", "app-a").strip(), 10, 0.002), "nginx kept it")
        assert client.ask(key=key).label == "200"
        paid.append(key)
    assert client.ask(key="later").label == "200"
    assert until(lambda: [line[0] for line in logged()] == paid + ["later"], 5)


@pytest.mark.parametrize("habit", ["half_closes", "resets", "half_closes_and_resets", "half_closes_and_peeks"])
def test_a_payment_that_a_closing_server_may_have_read_is_not_sent_again(habit):
    """It reads the payment without acknowledging it: after its FIN has left, just before its reset, or both. Unread bytes make a close a reset."""
    mesh, read = Mesh().up(), []

    def handle(request):
        request.read_body()
        request.answer(200, str(request.client_address[1]).encode())
        if request.path != "/last":
            return
        request.connection.recv(1)  # the byte that goes ahead, so that the close crosses the rest
        if "half_closes" in habit:
            time.sleep(0.1)
            request.connection.shutdown(socket.SHUT_WR)
        request.connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_QUICKACK, 0)
        read.append(request.connection.recv(10000, socket.MSG_PEEK if "peeks" in habit else 0))
        if "resets" in habit:
            request.connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        os.close(request.connection.detach())
        request.close_connection = True
    mesh.handle_with(handle)
    spread(["app-a"], 0.3)
    client = mesh.client()

    def crosses():
        key = f"pay-{time.monotonic_ns()}"
        require(until(lambda: client.ask("/", method="GET").body == client.ask("/", method="GET").body, 20, 0.25), "no connection is reused")
        client.ask("/last", method="GET")
        answer = client.ask(key=key)
        return any(key.encode() in request for request in read) and (key, answer)
    require(crossed := until(crosses, 30), "no payment met the close")
    key, answer = crossed
    assert (answer.label, mesh.runs(key)) == ("502 outcome_unknown", 0)
    assert until(lambda: mesh.ask(key=key).label == "409 key_outcome_lost", 10)


@pytest.mark.parametrize("streams", [0, 90])
def test_a_server_that_fails_fast_gets_less_than_its_share_until_it_recovers(streams):
    """The application behind one nginx of four is stopped for a deploy, while streams keep the others busy."""
    mesh = Mesh(own_applications=True, services=[Service(servers=(8080, 8081, 8082, 8083))])
    start_nginx("".join(f"server {{ listen {8080 + n}; location / {{ proxy_pass http://127.0.0.1:{9000 + n // 3}; proxy_buffering off; "
                        f"access_log ran-{n} short; }} }}" for n in range(4)))
    start_node(9000)
    mesh.up()
    held = open_streams(mesh, streams)
    answers = tally(pay(100, 5, "during"))
    assert answers["200"] >= 0.75 * 500

    start_node(9001)

    def has_its_share():
        prefix = f"after{time.monotonic_ns()}"
        return tally(pay(100, 1, prefix)) == {"200": 100} and Path("ran-3").read_text().count(prefix) >= 15
    assert until(has_its_share, 30)
    del held


@pytest.mark.parametrize("protocol", ["TLSv1.2", "TLSv1.3"])
def test_rejected_payments_cost_no_full_handshakes(protocol):
    mesh = mesh_for("ssl")
    nginx = start_nginx("server { listen 8080 ssl; return 400; }", protocol)
    client = mesh.up().client()
    for n in range(100):
        if n == 50:  # and so its ticket key changes
            nginx.send_signal(signal.SIGHUP)
            time.sleep(1)
        assert client.ask(key=f"pay-{n}").label == "400"
    assert len({connection for _, connection, resumed in logged() if resumed != "r"}) <= 5


@pytest.mark.several_shards
def test_streams_leave_ports_for_payments():
    mesh = Mesh(own_applications=True)
    start_node(8080)
    sh("sysctl -qw net.ipv4.ip_local_port_range='40000 40499'", "a1")
    payer = mesh.up().client()
    require(payer.ask(key="first").status == 200, "the first payment failed")
    held = open_streams(mesh, 600)
    require(len(sh("ss -Htn state established", "app-a").splitlines()) > 200, "few streams were let in")
    time.sleep(5)
    assert (payer.ask(key="open").label, mesh.ask(key="new").label) == ("200", "200")
    del held
