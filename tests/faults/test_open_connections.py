"""What a reload, or time, does to connections that are already open."""
import contextlib
import threading
import time
from pathlib import Path

import pytest

from rig.application import Application
from rig.certificates import certificate
from rig.client import request_bytes
from rig.mesh import Mesh, Service
from rig.shell import require, sh, until

WEBSOCKET = {"Connection": "Upgrade", "Upgrade": "websocket", "Sec-WebSocket-Version": 13, "Sec-WebSocket-Key": "a" * 22 + "=="}


def change(mesh, *services, extra=""):
    mesh.services, mesh.extra = list(services), extra
    mesh.init()
    mesh.reload()


def renamed_from(old, new):
    return f'[gateway.service.{new}]\nformer_name = "{old}"\n'


def used(client):
    require(client.ask().status == 200, "the first request failed")
    return client


def serve_streams(request):
    """A WebSocket that reads for ever, an event stream, or an empty answer."""
    request.read_body()
    if request.headers["Upgrade"]:
        request.wfile.write(b"HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n\r\n")
        request.rfile.read()
    elif request.path == "/events":
        request.answer(body=None, headers={"Content-Type": "text/event-stream"})
        while not time.sleep(0.2):
            request.chunk(b"data: tick\n\n")
    else:
        request.answer()


def open_streams(mesh, **settings):
    """A WebSocket, an event stream, a request that is half sent, and an idle connection."""
    clients = [used(mesh.client(**settings)) for _ in range(4)]
    for client, path, headers, status in (clients[0], "/socket", WEBSOCKET, b" 101 "), (clients[1], "/events", {}, b" 200 "):
        client.sock.sendall(request_bytes(path, body=b"", method="GET", headers=headers))
        require(status in client.sock.recv(4096), f"{path} did not open")
    clients[2].sock.sendall(request_bytes(key="late")[:-1])
    return clients


def finish_the_request(client):
    with contextlib.suppress(OSError):
        client.sock.sendall(b"0")
    time.sleep(1)


def authority():
    """Makes `ca`, which is all of clients.pem. Returns the service that trusts it, and the `openssl ca` command."""
    certificate("ca")
    Path("ca.cnf").write_text("[ca]\ndefault_ca=x\n[x]\ndatabase=index.txt\nnew_certs_dir=.\nserial=serial\npolicy=p\n"
                              "default_md=sha256\ncertificate=ca.pem\nprivate_key=ca.key\n[p]\ncommonName=supplied\n")
    sh("touch index.txt; echo 01 > serial; cp ca.pem clients.pem")
    return Service(port=443, tls="tls", lines=f'client_ca = "{Path("clients.pem").resolve()}"'), "openssl ca -batch -config ca.cnf"


def test_an_open_connection_follows_its_service_through_a_rename():
    mesh = Mesh(services=[Service("api")]).up()
    merchant = used(mesh.client())
    change(mesh, Service("payments"), extra=renamed_from("api", "payments"))
    mesh.await_service()
    assert until(lambda: merchant.ask(key="first").status == 200, 10)
    change(mesh, Service("payments", servers=(8081,)), extra=renamed_from("api", "payments"))
    mesh.await_service()
    assert merchant.ask(key="pay").status == 200
    assert mesh.ask(key="pay").label == "200 replay"
    assert [receipt.port for receipt in mesh.receipts if receipt.key == "pay"] == [8081]


def test_an_open_connection_does_not_follow_its_name_to_another_service():
    mesh = Mesh(services=[Service("api")]).up()
    merchant = used(mesh.client())
    mesh.services = [Service("api-v1"), Service("api", port=8000, servers=(8081,))]
    mesh.extra = renamed_from("api", "api-v1") + "[gateway.service.api]\nledger = false\n"
    mesh.init()
    mesh.reload()
    mesh.await_service()
    assert merchant.ask("/mine").status == 200
    assert [receipt.port for receipt in mesh.receipts if receipt.path == "/mine"] == [8080]


def test_a_request_that_is_finished_after_a_reload_goes_to_the_new_application():
    mesh = Mesh().up()
    merchant = used(mesh.client())
    merchant.sock.sendall(request_bytes("/late")[:-1])
    change(mesh, Service(servers=(8081,)))
    finish_the_request(merchant)
    assert until(lambda: [receipt.port for receipt in mesh.receipts if receipt.path == "/late"], 5) == [8081]


def test_a_stream_from_an_application_that_was_taken_out_still_hides_its_address():
    mesh = Mesh()
    new, old = mesh.address["app-a"], "10.0.0.200"
    sh(f"ip address add {old}/24 dev $(ip -o address | awk '/{new}/ {{print $2}}')", "app-a")
    mesh.edit, reloaded = lambda text: text.replace(new, old), threading.Event()

    def tell(request):
        if request.path != "/events":
            return request.answer()
        request.answer(body=None, headers={"Content-Type": "text/event-stream"})
        request.chunk(b"data: first\n\n")
        reloaded.wait()
        request.chunk(f"data: from {old} here\n\n".encode())
    Application("app-a", old, 8080, "a", mesh.receipts).handle = tell
    stream = mesh.up().client().connect()
    stream.sendall(request_bytes("/events", body=b"", method="GET"))
    require(until(lambda: b"first" in stream.recv(4096), 5, 0), "the stream did not begin")
    mesh.edit = lambda text: text
    change(mesh, Service())
    reloaded.set()
    event = stream.recv(4096)
    assert b"from " in event and old.encode() not in event


@pytest.mark.both_tcps
def test_a_removed_service_answers_what_it_has_and_ends_its_connections():
    other = Service("search", port=8000)
    mesh = Mesh(services=[Service(), other]).up()
    mesh.handle_with(lambda request: time.sleep(4 * (request.key == "slow")) or serve_streams(request))
    clients, paying = open_streams(mesh), used(mesh.client())
    paying.sock.sendall(request_bytes(key="slow"))
    require(until(lambda: mesh.runs("slow"), 5), "the payment did not arrive")
    mesh.services = [other]
    mesh.init()
    mesh.reload("a1")
    assert paying.sock.recv(4096).startswith(b"HTTP/1.1 200 ")
    assert until(lambda: all(client.was_closed() for client in [*clients, paying]), 5)


@pytest.mark.both_tcps
def test_a_revocation_ends_every_kind_of_connection_and_spares_the_others():
    service, ca = authority()
    for name in "good", "stolen":
        certificate(name, "ca")
    mesh = Mesh(services=[service])
    mesh.ask = lambda *words, **settings: mesh.client(identity="good").ask_once(*words, **settings)
    mesh.up().handle_with(serve_streams)
    good, stolen = open_streams(mesh, identity="good"), open_streams(mesh, identity="stolen")
    sh(f"{ca} -revoke stolen.pem; {ca} -gencrl -crldays 1 >> clients.pem")
    mesh.reload("a1")
    until(lambda: all(client.was_closed() for client in stolen), 3)
    assert [client.was_closed() for client in stolen + good] == [True] * 4 + [False] * 4
    finish_the_request(stolen[2])
    assert mesh.runs("late") == 0


@pytest.mark.parametrize("certified", [False, True], ids=["tls", "client_ca"])
def test_plain_connections_end_when_their_port_gets_tls(certified):
    service, _ = authority()
    mesh = Mesh(services=[Service(port=443, lines="")], extra="[gateway.service.payments]\nledger = false\n").up()
    mesh.handle_with(serve_streams)
    clients = open_streams(mesh)
    change(mesh, service if certified else Service(port=443, tls="tls"), extra=mesh.extra)
    assert until(lambda: all(client.was_closed() for client in clients), 5)


def test_an_expired_certificate_neither_resumes_nor_keeps_its_connection():
    service, ca = authority()
    certificate("good", "ca")
    mesh = Mesh(services=[service])
    mesh.ask = lambda *words, **settings: mesh.client(identity="good").ask_once(*words, **settings)
    mesh.up()
    end = int(time.time()) + 6
    sh("openssl req -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=shop -keyout shop.key -out shop.csr; "
       f"{ca} -in shop.csr -out shop.pem -enddate {time.strftime('%Y%m%d%H%M%SZ', time.gmtime(end))}")
    shop = used(mesh.client(identity="shop"))
    session = shop.sock.session

    def resumes():
        client = mesh.client(tls=None)
        with contextlib.suppress(OSError):
            client.sock = shop.tls.wrap_socket(client.connect(), server_hostname="pay.example", session=session)
            return client.ask_once().status == 200
        return False
    require(resumes(), "it never worked")
    time.sleep(max(0, end + 2 - time.time()))
    assert not resumes()
    assert until(shop.was_closed, 3)


def test_a_connection_ends_when_its_authority_expires():
    service, ca = authority()
    certificate("good", "ca")
    mesh = Mesh(services=[service])
    mesh.ask = lambda *words, **settings: mesh.client(identity="good").ask_once(*words, **settings)
    mesh.up()
    end = int(time.time()) + 8
    sh("openssl req -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=old -keyout old.key -out old.csr; "
       "echo basicConstraints=critical,CA:TRUE > old.ext; "
       f"{ca} -selfsign -keyfile old.key -extfile old.ext -in old.csr -notext -out old.pem "
       f"-enddate {time.strftime('%Y%m%d%H%M%SZ', time.gmtime(end))}; cat old.pem >> clients.pem")
    certificate("shop", "old")
    mesh.reload("a1")
    shop, good = used(mesh.client(identity="shop")), used(mesh.client(identity="good"))
    assert until(shop.was_closed, end + 5 - time.time())
    assert time.time() >= end - 1 and not good.was_closed()


@pytest.mark.parametrize("is_revoked", [False, True], ids=["authority_dropped", "revoked"])
def test_the_host_of_a_detour_refuses_a_certificate_that_it_no_longer_trusts(is_revoked):
    """The home learns of a revocation too, and may reset the connection first."""
    service, ca = authority()
    sh(f"cat {certificate('former-ca')} >> clients.pem")
    certificate("good", "ca")
    certificate("stolen", "ca" if is_revoked else "former-ca")
    mesh = Mesh({"a": ["a1"], "b": ["b1"]}, services=[service])
    mesh.ask = lambda *words, **settings: mesh.client(identity="good").ask_once(*words, **settings)
    mesh.up()

    def at_home(name):
        return require(until(lambda: (client := mesh.client(identity=name)).ask().status == 200 and mesh.receipts[-1].origin == "a" and client, 20),
                       "no connection came to a1")
    good, stolen = at_home("good"), at_home("stolen")
    sh(f"{ca} -revoke stolen.pem; {ca} -gencrl -crldays 1 >> clients.pem" if is_revoked else "cp ca.pem clients.pem")
    mesh.reload("b1")
    mesh.application("a").stop()
    require(until(lambda: mesh.local("a1")["proxy"]["healthy_applications"] == 0, 10), "a1 did not notice")
    require(good.ask(key="good").status == 200, "there was no detour")
    assert stolen.ask(key="stolen").status in ((0, 503) if is_revoked else (503,))
    assert mesh.runs("stolen") == 0


def test_hundreds_of_authorities_leave_handshakes_working():
    service, _ = authority()
    certificate("good", "ca")
    name = "/O=" + "o" * 60 + ("/OU=" + "u" * 60) * 8
    sh(f"for n in $(seq 150); do openssl req -x509 -key ca.key -subj {name}/CN=shop-$n; done > more.pem")
    mesh = Mesh(services=[service])
    mesh.ask = lambda *words, **settings: mesh.client(identity="good").ask_once(*words, **settings)
    mesh.up()
    sh("cat more.pem >> clients.pem")
    mesh.reload("a1")
    assert mesh.ask().status == 200
    assert mesh.client().ask_once().status == 0
