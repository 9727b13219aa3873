"""No caller of the API stops a daemon or keeps a writer waiting."""
import contextlib
import socket
import ssl
import time
from pathlib import Path

from rig.client import Client, request_bytes, tally
from rig.mesh import Mesh
from rig.shell import inside, megabytes, now, require, run, together, until

USERS = '[[user]]\nname = "admin"\nrole = "writer"\n[[user]]\nname = "viewer"\nrole = "reader"\n'
MIB = 1 << 20


def loopback(host, port):
    with inside(host):
        return socket.create_connection(("127.0.0.1", port), 10)


def user(mesh, name, controller="c-1"):
    tls = ssl.create_default_context(cafile=f"profiles/{name}/ca.pem")
    tls.load_cert_chain(f"profiles/{name}/node.pem", f"profiles/{name}/node.key")
    tls.check_hostname = False
    return Client(address=mesh.address[controller], port=7443, tls=tls, host=None)


def mesh_with_rules(count):
    mesh = Mesh(extra=USERS).up()
    Path("feed.txt").write_text("".join(f"{11 + (n >> 16)}.{n >> 8 & 255}.{n & 255}.7\n" for n in range(count)))
    mesh.must("rules sync feed feed.txt drop for 3d")
    return mesh


def test_abandoned_reads_keep_no_writer_waiting():
    mesh = mesh_with_rules(1_000_000)
    for _ in range(200):
        with loopback("c-1", 7480) as caller:
            caller.sendall(b"GET /v1/rules/backup HTTP/1.1\r\nHost: localhost\r\n\r\n")
    time.sleep(0.5)
    began = now()
    assert mesh.ctl("rules add drop 192.0.2.2").code == 0
    assert mesh.ctl("explain 192.0.2.2").code == 0
    assert now() - began < 20


def test_answers_that_nobody_reads_take_bounded_memory():
    mesh = mesh_with_rules(500_000)
    controller = mesh.processes["c-1"].pid
    before, callers = megabytes(controller), []
    for _ in range(40):
        callers.append(loopback("c-1", 7480))
        callers[-1].sendall(b"GET /v1/rules/backup HTTP/1.1\r\nHost: localhost\r\n\r\n")
        callers[-1].settimeout(60)
        require(callers[-1].recv(12), "no answer began")
    assert megabytes(controller) - before < 400


def test_a_readers_connections_leave_room_for_a_writer():
    mesh = Mesh(extra=USERS).up()
    readers = [user(mesh, "viewer") for _ in range(540)]
    for reader in readers:
        with contextlib.suppress(OSError):
            reader.connect().sendall(b"GET /v1/rules/version?acknowledged=999999&timeout_s=60 HTTP/1.1\r\nHost: a\r\n\r\n")
    assert mesh.ctl("rules add drop 192.0.2.2").code == 0


def test_a_huge_json_body_is_refused_and_no_client_notices():
    mesh = Mesh(extra=USERS).up()
    clients = [mesh.client() for _ in range(10)]
    require(tally(client.ask() for client in clients) == {"200": 10}, "the clients are not served")
    body = b'{"outcome":"done","ids":[' + b"{}," * 20_000_000 + b"{}]}"
    assert user(mesh, "admin").ask("/v1/nodes/a1/v1/ledger/resolve-all", body=body, timeout=60).status == 400
    assert tally(client.ask() for client in clients) == {"200": 10}
    assert megabytes(mesh.processes["a1"].pid, "VmHWM") < 600


def test_the_read_only_port_holds_no_body():
    mesh = Mesh().up()
    gateway = mesh.processes["a1"].pid
    before, callers = megabytes(gateway), [loopback("a1", 7481) for _ in range(10)]
    for caller in callers:
        with contextlib.suppress(OSError):
            caller.sendall(b"GET /metrics HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n" % (60 * MIB) + bytes(60 * MIB - 1))
    assert megabytes(gateway) - before < 100


def test_a_writers_unfinished_bodies_take_bounded_memory():
    mesh = Mesh(extra=USERS).up()
    controller = mesh.processes["c-1"].pid
    before, writers = megabytes(controller), [user(mesh, "admin") for _ in range(12)]
    for writer in writers:
        with contextlib.suppress(OSError):
            writer.connect().sendall(request_bytes("/v1/rules/changes", body=bytes(50 * MIB))[:-1])
    assert until(lambda: megabytes(controller) - before < 300, 5)


def test_bad_input_gets_its_own_status():
    mesh = Mesh().up()

    def status_for(head):
        with loopback("c-1", 7480) as caller, contextlib.suppress(OSError):
            caller.sendall(head.encode() + b"\r\nHost: localhost\r\n\r\n")
            return caller.recv(12)[9:]
    heads = [f"GET / HTTP/1.1\r\nCookie: a={'b' * 9000}", "GET /v1/explain?address=192.0.2.1&packet=proto udp HTTP/1.1"]
    assert together(status_for, heads) == [b"431", b"400"]
    curl = "curl -s -o /dev/null -w '%{http_code}' --cacert profiles/admin/ca.pem --cert profiles/admin/node.pem --key profiles/admin/node.key"
    assert run(f"yes 192.0.2.1 | head -n 7000000 | {curl} -T - https://{mesh.address['c-1']}:7443/v1/rules/lists/feed").text == "413"
