"""Descriptors, ports, memory and the log's buffer run out long before the cap. Most tests shrink the resource, so that few clients fill it."""
import collections
import fcntl
import os
import threading
from pathlib import Path

from test_lagging_clients import is_ponged, serve_websocket
from test_open_connections import WEBSOCKET

from rig.application import pay
from rig.certificates import certificate
from rig.client import request_bytes
from rig.mesh import Mesh, Service
from rig.shell import background, megabytes, require, sh, until


def start_gateway_behind(mesh, words):
    plain = mesh.command
    mesh.command = lambda name: f"{words} " * (name == "a1") + plain(name)
    return mesh.up()


def try_websocket(mesh, **settings):
    """The status of the upgrade, and the socket."""
    sock = mesh.client(**settings).connect(30)
    sock.sendall(request_bytes("/socket?backlog=0", body=b"", method="GET", headers=WEBSOCKET))
    return int(sock.recv(4096)[9:12]), sock


def test_idle_services_leave_a_busy_one_its_requests_in_flight():
    mesh = Mesh(services=[Service()] + [Service(f"idle-{n}", 1000 + n, (8081,)) for n in range(15)],
                extra="[gateway]\nworkers = 1\nmax_connections = 1000\n")
    mesh.handle_with(serve_websocket)
    start_gateway_behind(mesh, "prlimit --nofile=1000")
    websockets = [try_websocket(mesh) for _ in range(40)]
    statuses = collections.Counter(status for status, _ in websockets)
    assert statuses[101] == 40


def test_a_restart_keeps_more_websockets_than_one_process_has_descriptors_for():
    mesh = Mesh(extra="[gateway]\nworkers = 4\nmax_connections = 2000\n")
    mesh.handle_with(serve_websocket)
    start_gateway_behind(mesh, "prlimit --nofile=464")
    websockets = [try_websocket(mesh) for _ in range(360)]
    require({status for status, _ in websockets} == {101}, "the gateway did not take them all")
    mesh.must("restart a1")
    kept = sum(is_ponged(sock) for _, sock in websockets)
    assert kept == 360


def test_websockets_that_come_and_go_leave_ports_for_payments():
    def serve_and_close(request):
        serve_websocket(request) if request.headers["Upgrade"] else request.answer(200, request.read_body(), {"Connection": "close"})
    mesh = Mesh()
    sh("sysctl -qw net.ipv4.ip_local_port_range='40000 40299'", "a1")
    mesh.handle_with(serve_and_close)
    merchant = mesh.up().client()
    require(merchant.ask(key="first").status == 200, "the first payment failed")
    for _ in range(320):
        status, sock = try_websocket(mesh)
        sock.close()
        if status != 101:
            break
    answer = merchant.ask(key="second")
    assert answer.label == "200"


def test_websockets_do_not_keep_the_memory_of_each_reload():
    certificate("authority", authority=True)
    certificate("terminal", "authority")
    Path("ca.conf").write_text("[ca]\ndefault_ca = own\n[own]\ndatabase = index\ndefault_md = sha256\ndefault_crl_days = 7\n")
    sh("seq -f 'R\t490101000000Z\t260101000000Z,superseded\t4%031.0f\tunknown\t/CN=lost' 30000 > index")

    def issue_list(days):
        sh(f"(cat authority.pem; openssl ca -config ca.conf -gencrl -crldays {days} -keyfile authority.key -cert authority.pem) > clients.pem")

    def growth_over_reloads(change):
        before = megabytes(shard, "RssAnon")
        for turn in range(10):
            change(10 + turn)
            mesh.reload("a1")
            websockets.append(try_websocket(mesh, service=1, identity="terminal"))
        require({status for status, _ in websockets} == {101}, "a WebSocket did not open")
        return megabytes(shard, "RssAnon") - before
    issue_list(7)
    mesh = Mesh(services=[Service(), Service("terminals", 443, tls="tls", lines=f'client_ca = "{Path.cwd()}/clients.pem"')],
                extra="[gateway]\nworkers = 1\n")
    mesh.handle_with(serve_websocket)
    shard, websockets = mesh.up().workers("a1")[0], []
    assert growth_over_reloads(lambda days: None) < 40
    growth = growth_over_reloads(issue_list)
    assert growth < 40


def test_a_gateway_serves_while_nothing_reads_its_log():
    """Each withheld response writes a warning."""
    os.mkfifo("journal")
    journal, stalled = os.open("journal", os.O_RDWR), threading.Event()
    fcntl.fcntl(journal, fcntl.F_SETPIPE_SZ, 4096)

    def read_log():
        while not stalled.is_set():
            os.read(journal, 4096)

    def export(request):
        request.answer(200, b"7z\xbc\xaf\x27\x1c\0\4" + bytes(100)) if request.path == "/export.7z" else pay(request)
    background(read_log)
    mesh = Mesh(extra="[gateway]\nworkers = 1\n")
    mesh.handle_with(export)
    merchant = start_gateway_behind(mesh, "2>journal").client()
    require(merchant.ask(key="first").status == 200, "the first payment failed")
    stalled.set()
    for _ in range(200):
        if mesh.ask("/export.7z", method="GET", timeout=2).status != 502:
            break
    answer = merchant.ask(key="second", timeout=3)
    assert answer.label == "200"
    stalled.clear()
    background(read_log)
    assert until(lambda: mesh.ask(timeout=3).status == 200, 40)
    assert mesh.runs("second") <= 1
