"""Requests and answers at the edges of what docs/reference/limits.md and docs/integrating/http-changes.md promise."""
import contextlib
import gzip
import ssl
import struct
import time
from pathlib import Path

import pytest

from rig.certificates import certificate
from rig.client import Client, Pool, tally, tls_context
from rig.mesh import Mesh, Service
from rig.shell import background, now, paced, require, sh, spawn, together, until

CHUNKED = b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n"
CHUNKED_UPLOAD = b"POST /pay HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\n"


def mesh_that_answers(*steps):
    """Each step is bytes to write, or seconds to wait."""
    def handle(request):
        request.read_body()
        for step in steps:
            request.wfile.write(step) if isinstance(step, bytes) else time.sleep(step)
    mesh = Mesh().up()
    mesh.handle_with(handle)
    return mesh


def first_bytes(mesh, request=b"GET / HTTP/1.1\r\nHost: a\r\n\r\n"):
    """The status, and how long it took."""
    with mesh.client().connect(timeout=5) as connection, contextlib.suppress(TimeoutError):
        began = now()
        connection.sendall(request)
        return connection.recv(12)[9:].decode(), now() - began
    return "nothing", 5


def test_an_answers_framing_trailer_is_removed():
    assert first_bytes(mesh_that_answers(CHUNKED + b"2\r\nok\r\n0\r\nContent-Length: 2\r\n\r\n"))[0] == "200"


def test_a_requests_framing_trailer_is_removed():
    assert first_bytes(Mesh().up(), CHUNKED_UPLOAD + b"2\r\nok\r\n0\r\nContent-Length: 2\r\n\r\n")[0] == "200"


def test_bare_line_feeds_in_chunks_get_400():
    assert first_bytes(Mesh().up(), CHUNKED_UPLOAD + b"2\nok\n0\n\n")[0] == "400"


def test_a_repeated_length_is_tidied():
    assert first_bytes(mesh_that_answers(b"HTTP/1.1 200 OK\r\nContent-Length: 2, 2\r\n\r\nok"))[0] == "200"


def test_an_answer_that_pauses_is_held_for_a_tenth_of_a_second():
    mesh = mesh_that_answers(CHUNKED + b"3\r\nab \r\n", 0.6, b"0\r\n\r\n")
    waits = [time.sleep(n * 0.02) or first_bytes(mesh)[1] for n in range(12)]
    assert max(waits) < 0.2


def test_an_event_stream_with_a_length_passes_at_once():
    head = b"HTTP/1.1 200 OK\r\nContent-Type: text/event-stream\r\nX-Accel-Buffering: no\r\nContent-Length: 20\r\n\r\n"
    assert first_bytes(mesh_that_answers(head + b"data: ab\n\n", 3))[1] < 0.5


def test_no_forged_address_reaches_the_application():
    mesh = Mesh().up()
    mesh.handle_with(lambda request: request.answer(200, " ".join(name for name, value in request.headers.items() if value == "192.0.2.9").encode()))
    names = "X.Real.IP", "Remote_Addr", "X-Original-For", "X-Forward-For", "X-True-IP", "X-RealIP", "X-Client-Address", "PSU-IP-Address", "X-Original-Format"
    assert mesh.ask(method="GET", body=b"", headers=dict.fromkeys(names, "192.0.2.9")).body == b"PSU-IP-Address X-Original-Format"


def test_an_answer_with_200_fields_is_replayed():
    mesh = mesh_that_answers(b"HTTP/1.1 200 OK\r\n" + b"Set-Cookie: a=b\r\n" * 199 + b"Content-Length: 0\r\n\r\n")
    require(mesh.ask(key="pay").status == 200, "the first try failed")
    assert mesh.ask(key="pay").label == "200 replay"


def test_a_replay_is_never_in_a_coding_that_the_client_refuses():
    packed = gzip.compress(b"a" * (34 << 20))
    mesh = mesh_that_answers(b"HTTP/1.1 200 OK\r\nContent-Encoding: gzip\r\nContent-Length: %d\r\n\r\n" % len(packed) + packed)
    require(mesh.ask(key="pay", headers={"Accept-Encoding": "gzip"}).status == 200, "the first try failed")
    assert mesh.ask(key="pay").headers["Content-Encoding"] is None


@pytest.mark.both_tcps
def test_a_connection_that_tls_has_half_closed_ends_after_its_answer():
    Mesh(services=[Service(port=443, tls="tls")]).up()
    client, incoming, outgoing = Client(port=443), ssl.MemoryBIO(), ssl.MemoryBIO()
    connection, tls = client.connect(), tls_context().wrap_bio(incoming, outgoing, server_hostname="pay.example")
    while not tls.version():
        with contextlib.suppress(ssl.SSLWantReadError):
            tls.do_handshake()
            break
        connection.sendall(outgoing.read())
        incoming.write(connection.recv(65536))
    tls.write(b"GET / HTTP/1.1\r\nHost: a\r\n\r\n")
    with contextlib.suppress(ssl.SSLWantReadError):
        tls.unwrap()
    connection.sendall(outgoing.read())
    assert until(client.was_closed, 5)


def test_an_early_answer_reaches_a_client_that_uploads_for_long():
    mesh = Mesh(own_applications=True)
    folders = "".join(f"{kind}_temp_path {kind}; " for kind in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
    Path("nginx.conf").write_text(f"daemon off; pid nginx.pid; events {{}} http {{ access_log off; {folders} "
                                  "server { listen 8080; client_max_body_size 0; return 401; } }")
    spawn("nginx", "nginx -e stderr -p . -c nginx.conf", "app-a")
    mesh.up()

    def upload(client):
        parts = (time.sleep(0.1) or b"x" * 50_000 for _ in range(160))
        return client.ask(body=parts, headers={"Content-Length": 8_000_000}).label
    direct, through_the_mesh = together(upload, [Client(address=mesh.address["app-a"], port=8080, host=None), mesh.client()])
    require(direct == "401", "it fails without the mesh too")
    assert through_the_mesh == "401"


@pytest.mark.slow
def test_an_upload_that_stalls_beside_a_stream_is_ended():
    def handle(request):
        request.answer(200, None, {"Content-Type": "application/x-ndjson"})
        request.chunk(b'{"begun":true}\n')
        request.read_body()
        request.hang_up()
    mesh = Mesh().up()
    mesh.handle_with(handle)
    client = mesh.client()
    client.connect().sendall(b"POST /batch HTTP/1.1\r\nHost: a\r\nContent-Length: 1000000\r\n\r\n" + b"x" * 300_000)
    assert until(client.was_closed, 120)


def test_an_issuing_authority_is_trusted_without_its_root():
    certificate("root")
    issuer = certificate("issuer", "root", authority=True)
    certificate("merchant", "issuer")
    sh("cat issuer.pem >> merchant.pem")
    mesh = Mesh(services=[Service("open"), Service(port=443, tls="tls", lines=f'client_ca = "{issuer}"')]).up()
    assert mesh.client(identity="merchant", service=1).ask().label == "200"


def test_a_grpc_message_that_ends_in_an_id_passes_at_once():
    message = b"\x0a\x09succeeded\x12\x0api_3Nx8Qa7"
    frame = struct.pack(">BI", 0, len(message)) + message
    head = b"HTTP/1.1 200 OK\r\nContent-Type: application/grpc-web+proto\r\nTransfer-Encoding: chunked\r\n\r\n"
    client = mesh_that_answers(head + b"%x\r\n%s\r\n" % (len(frame), frame), 8, b"0\r\n\r\n").client()
    connection, began, received = client.connect(timeout=20), now(), b""
    connection.sendall(b"POST /Payments/Watch HTTP/1.0\r\nHost: a\r\nContent-Length: 0\r\n\r\n")
    while frame not in received:
        received += require(connection.recv(4096), "the message never came")
    assert now() - began < 3


def test_a_reload_keeps_a_sick_application_out():
    mesh = Mesh(services=[Service(servers=(8080, 8081))], extra='[gateway.service.payments]\nhealth_path = "/health"\n').up()
    mesh.application(port=8081).handle = lambda request: (request.read_body(), request.answer(500))
    time.sleep(4)
    require(tally(mesh.pay(f"before-{n}" for n in range(40))) == {"200": 40}, "it was never taken out")
    background(lambda: (time.sleep(1), mesh.reload("a1")))
    pool = Pool()
    assert tally(paced(50, 4, lambda n: pool.ask("/pay?delay=0.1", f"after-{n}"))) == {"200": 200}
