"""One address sends requests that cost a gateway far more than usual, while others pay."""
import base64
import contextlib
import gzip
import json
import os
import socket
import struct
import threading
import time
import zlib
from pathlib import Path

import pytest

from rig.application import pay
from rig.certificates import certificate
from rig.client import request_bytes, tally, tls_context
from rig.mesh import Mesh, Service
from rig.open_bug import excused_if
from rig.shell import background, now, paced, require, sh, spawn, together, until

ATTACKER = "100.90.0.2"
ONE_SHARD = "[gateway]\nworkers = 1\n"
NGINX = """
daemon off; user root; pid pid; error_log stderr;
events { worker_connections 4096; }
http { access_log off; client_body_temp_path bodies; server { listen 8080; return 200 "ok"; } }
"""
LONG_LIST = b"b:\r\n" * 190 + b"Connection: " + b"a," * 15000 + b"a\r\n\r\n"
FLOODS = {"empty_key": b"Idempotency-Key:\r\n" + LONG_LIST, "long_list": LONG_LIST,
          "tiny_chunks": b"Transfer-Encoding: chunked\r\n\r\n" + b"1\r\nx\r\n" * 100_000 + b"0\r\n\r\n"}


def assert_payments_are_on_time(mesh, name):
    answers = paced(20, 3, lambda n: mesh.ask(key=f"{name}-{n}"))
    assert sum(answer.status == 200 and answer.took < 1 for answer in answers) >= 57, tally(answers)


def cores_in_use(mesh):
    def cpu_seconds():
        return sum(int(ticks) for pid in mesh.workers("a1") for ticks in Path(f"/proc/{pid}/stat").read_text().split()[13:15]) / 100
    before = cpu_seconds()
    time.sleep(1)
    return cpu_seconds() - before


def costly_word():
    """376 letters of base64, which hold 1.1 GB of text within three layers of gzip."""
    packer, megabyte = zlib.compressobj(9, zlib.DEFLATED, 31), b"1.1.1.1 " * 131072
    first, later = (packer.compress(megabyte) + packer.flush(zlib.Z_FULL_FLUSH) for _ in range(2))
    return base64.urlsafe_b64encode(gzip.compress(gzip.compress(first + later * 1100, mtime=0), mtime=0))


@pytest.mark.parametrize("is_keyed", [False, True], ids=["reset", "keyed_and_closed"])
def test_an_archive_that_the_application_repeats_makes_nobody_late_and_ends_with_its_client(is_keyed):
    mesh, word = Mesh(cap=1000).up(), costly_word()

    def reject_or_pay(request):
        if request.path != "/quote":
            return pay(request)
        error = {"error": f"no such currency: {request.read_body().decode()}"}
        request.answer(400, json.dumps(error).encode(), {"Content-Type": "application/json"})

    def ask(n):
        link = mesh.client(ATTACKER).connect()
        link.sendall(request_bytes("/quote", key=f"quote-{n}" if is_keyed else None, body=word))
        return link

    def in_flight():
        return mesh.metrics("a1")["proxy_requests_in_flight"]
    mesh.handle_with(reject_or_pay)
    links = paced(50, 4, ask)
    require(until(lambda: in_flight() >= 100, 5), "the searches did not begin")
    assert_payments_are_on_time(mesh, "during")
    for link in links:
        link.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", not is_keyed, 0))
        link.close()
    # A retry may want a keyed response, so each shard finishes one.
    assert until(lambda: in_flight() <= len(mesh.workers("a1")) if is_keyed else cores_in_use(mesh) < 0.3, 30)
    assert_payments_are_on_time(mesh, "after")


@contextlib.contextmanager
def flooded_mesh(kind, cap, age=0):
    """The application is nginx, since Python's could not read such requests at the cap."""
    mesh, is_over = Mesh(cap=cap, own_applications=True), threading.Event()
    Path("nginx.conf").write_text(NGINX)
    spawn("nginx", f"nginx -p {Path.cwd()} -c nginx.conf", "app-a")
    mesh.up()
    time.sleep(age)
    request = b"POST / HTTP/1.1\r\nHost: a\r\n" + FLOODS[kind]

    def read(link):
        with contextlib.suppress(OSError):
            while link.recv(1 << 20):
                pass

    def flood():
        while not is_over.is_set():
            try:
                link = mesh.client(ATTACKER).connect()
                background(read, link)
                while not is_over.is_set():
                    link.sendall(request)
            except OSError:
                time.sleep(0.5)
    for _ in range(200):
        background(flood)
    try:
        time.sleep(8)
        yield mesh
    finally:
        is_over.set()


@pytest.mark.parametrize("kind, cap, age", [("empty_key", 1000, 0), ("tiny_chunks", 1000, 0), ("long_list", 10_000, 0), ("long_list", 1000, 15)])
def test_a_flood_that_is_costly_to_read_makes_nobody_late(kind, cap, age):
    """Long lists can fill a cap of 1,000. The next test has that on a new mesh."""
    with flooded_mesh(kind, cap, age) as mesh:
        assert_payments_are_on_time(mesh, "pay")


@pytest.mark.open_bug("a source that has a new mesh to itself earns all of its cap")
def test_a_flood_that_fills_a_new_mesh_makes_nobody_late():
    """Only a refusal at the SYN is excused, and only while demand was over 90% of the cap, below which the door opens."""
    demands, is_over = [], threading.Event()

    def watch():
        while True:
            is_last = is_over.wait(0.2)
            demands.append((now(), mesh.local("a1")["cap"]["demand_rps"]))
            if is_last:
                return

    def pay_all():
        try:
            return paced(20, 3, lambda n: (now(), mesh.ask(key=f"pay-{n}")))
        finally:
            is_over.set()

    def was_full(began, answer):
        first = max(sum(at < began - 0.3 for at, _ in demands) - 1, 0)
        last = sum(at < began + answer.took for at, _ in demands)
        return any(demand >= 900 for _, demand in demands[first:last + 1])
    with flooded_mesh("long_list", 1000) as mesh:
        demands.append((now(), mesh.local("a1")["cap"]["demand_rps"]))
        payments, _ = together(lambda action: action(), [pay_all, watch])
    missed = [(began, answer) for began, answer in payments if answer.status != 200 or answer.took >= 1]
    explained = sum(answer.label == "refused" and answer.took < 1 and was_full(began, answer) for began, answer in missed)
    with excused_if(len(missed) - explained <= 3):
        assert len(missed) <= 3, (tally(answer for _, answer in missed), demands)


def test_a_strangers_long_chains_of_certificates_make_nobody_late():
    banks = Service("banks", 8443, tls="tls", lines=f'client_ca = "{certificate("ca", authority=True)}"', servers=(8081,))
    mesh, is_over = Mesh(services=[Service(port=443, tls="tls"), banks], extra=ONE_SHARD).up(), threading.Event()
    certificate("stranger")
    Path("stranger.pem").write_text(Path("stranger.pem").read_text() * 220)
    tls = tls_context("tls", "stranger")

    def flood():
        while not is_over.wait(0.5):
            with contextlib.suppress(OSError), mesh.client(ATTACKER, service=1, tls=tls).connect(30) as link:
                link.recv(1)
    for _ in range(80):
        background(flood)
    try:
        time.sleep(1)
        for name in ("first", "second"):
            assert_payments_are_on_time(mesh, name)
    finally:
        is_over.set()


def test_rules_judge_requests_that_the_gateway_would_answer_itself():
    mesh = Mesh().up()

    def labels():
        return [mesh.ask("/x", method="OPTIONS", headers={"Max-Forwards": "0"}).label, mesh.ask("/x", headers={"Idempotency-Key": ""}).label]
    assert labels() == ["200 last_hop", "400 bad_key"]
    mesh.must("rules add drop requests path /x")
    assert until(lambda: labels() == ["403 blocked"] * 2, 5)


def test_a_source_that_only_sends_bad_keys_is_limited_at_the_sites():
    mesh = Mesh().up()
    client = mesh.client(ATTACKER)

    def is_limited():
        if ATTACKER in mesh.ctl("rules list --list abusers").text:
            return True
        for _ in range(30):
            if client.ask(headers={"Idempotency-Key": ""}, timeout=2).headers["Connection"] == "close":
                break
    assert until(is_limited, 60)


def test_refused_requests_do_not_fill_the_ledgers_disk_through_the_access_log():
    mesh = Mesh(extra='[gateway]\naccess_log = "access.log"\n')
    sh("mount -t tmpfs -o size=64m,mode=700 tmpfs state-a1")
    mesh.up()
    require(until(lambda: mesh.ask(key="paid").label == "200 replay", 5), "the response was not stored")
    mesh.must("restart a1")  # which begins a new journal file, so that the old one can be deleted
    mesh.await_service()

    odd = "\xff" * 1000
    request = request_bytes(f"/{odd}", headers={"Idempotency-Key": odd, "traceparent": odd})
    for _ in range(400):
        with mesh.client().connect() as link:
            for _ in range(40):
                link.sendall(request)
                require(b"bad_key" in link.recv(4096), "it was not refused")
    assert until(lambda: "short of room" in mesh.log("a1"), 5)
    assert os.path.getsize("state-a1/access.log") < 32 << 20
    assert max(len(json.loads(line)["path"]) for line in open("state-a1/access.log")) == 261
    assert (mesh.ask(key="new").label, mesh.ask(key="paid").label) == ("200", "200 replay")
    sh("truncate -s 0 state-a1/access.log")
    mesh.ask(key="after-rotation")
    assert until(lambda: "after-rotation" in Path("state-a1/access.log").read_text(), 5)
