"""Keyed requests that take long, or whose bodies are large, run once and end in a state that tells the truth."""
import socket
import sys
import time
from pathlib import Path

import grpc
import pytest

from http2_clients.payments_grpc import channel_to
from rig.mesh import Mesh, Service
from rig.network import SERVICE, cut, drop, heal
from rig.open_bug import excused_if
from rig.shell import background, inside, require, run, sh, spawn, until

NDJSON = {"Content-Type": "application/x-ndjson"}
BATCHES = """
import concurrent.futures, time, grpc
def pay_all(request, context):
    count, size, pause = request.split()
    for n in range(int(count)):
        with open("payouts", "a") as log:
            print(n, file=log)
        yield b"r" * int(size)
        time.sleep(float(pause))
methods = {"PayAll": grpc.unary_stream_rpc_method_handler(pay_all)}
server = grpc.server(concurrent.futures.ThreadPoolExecutor(4), [grpc.method_handlers_generic_handler("Payments", methods)])
server.add_insecure_port("0.0.0.0:8081")
server.start()
server.wait_for_termination()
"""


def start_server():
    return spawn("rpc", f"{sys.executable} batches.py", "app-a")


def mesh_and_server(timeout):
    mesh = Mesh(services=[Service(), Service("rpc", 8443, (8081,), "tls")], own_applications=True,
                extra=f"[gateway]\napplication_timeout_s = {timeout}\n[gateway.service.rpc]\nhttp2 = true\napplication_http2 = true\n")
    mesh.start_application()
    Path("batches.py").write_text(BATCHES)
    server = start_server()
    mesh.up()
    require(until(lambda: mesh.local("a1")["proxy"]["healthy_applications"] == 2, 30), "no gRPC server")
    return mesh, server


def pay_all(count, size, pause, gives_up=False):
    """Returns the number of reports, or the error's name. A client that gives up does so after the first report."""
    with inside("client"), channel_to(f"{SERVICE}:8443") as channel:
        grpc.channel_ready_future(channel).result(30)
        call = channel.unary_stream("/Payments/PayAll")(f"{count} {size} {pause}".encode(), timeout=30,
                                                        metadata=[("idempotency-key", "batch"), ("authorization", "merchant")])
        if gives_up:
            next(call)
            return require(call.cancel(), "the call had ended")
        try:
            return len(list(call))
        except grpc.RpcError as error:
            return error.details().partition(":")[0]


def payouts():
    return len(Path("payouts").read_text().split())


def lost_keys(mesh):
    return [lost["key"] for lost in mesh.json("ledger lost")["lost"]]


@pytest.mark.open_bug("a response that has begun may be silent for idle_timeout_s, and nothing probes its server's host")
def test_a_keyed_call_is_listed_as_lost_when_its_server_loses_power():
    mesh, server = mesh_and_server(timeout=3)
    pay_all(1, 10, 60, gives_up=True)
    cut("app-a")
    server.kill()
    server.wait()
    run("ss -K sport = :8081", "app-a")
    require(until(lambda: not sh("ss -Htn state fin-wait-1 sport = :8081", "app-a"), 120), "its host remembers the connection")
    heal("app-a")
    start_server()
    listed = until(lambda: lost_keys(mesh), 20, 0.5)
    retry = pay_all(1, 10, 60)
    with excused_if(retry == "key_running"):
        assert (retry, listed) == ("key_outcome_lost", ["batch"])
    assert payouts() == 1


@pytest.mark.slow
@pytest.mark.open_bug("an open claim is never renewed, and expires like any other key")
def test_a_batch_that_outlasts_the_retention_keeps_its_key():
    mesh = Mesh(extra="[ledger]\nretention_s = 300\n").up()

    def report(request):
        request.read_body()
        request.answer(body=None, headers=NDJSON)
        while mesh.runs("batch") == 1:
            request.chunk(b"{}\n")
            time.sleep(1)
        request.chunk(b"")
    mesh.handle_with(report)
    background(lambda: mesh.ask(key="batch"))
    require(until(lambda: mesh.runs("batch"), 10), "the batch did not begin")
    until(lambda: mesh.ask(key="batch").status == 200, 320, 2)
    first, *later = [receipt.time for receipt in mesh.receipts if receipt.key == "batch"]
    with excused_if(len(later) == 1 and later[0] - first > 298):
        assert not later


@pytest.mark.open_bug("a response that is too large to store is not read on once its client has left")
def test_a_keyed_call_with_a_large_response_finishes_if_its_client_gives_up():
    mesh_and_server(timeout=75)
    pay_all(30, 100_000, 0.1, gives_up=True)
    until(lambda: payouts() == 30, 10)
    assert pay_all(30, 100_000, 0.1) in ("key_answer_withheld", "key_running")
    with excused_if(10 < payouts() < 30):
        assert payouts() == 30


@pytest.mark.open_bug("the rest of a response has application_timeout_s in all once its client has left")
def test_a_long_keyed_call_finishes_if_its_client_gives_up():
    mesh_and_server(timeout=3)
    pay_all(20, 10, 0.5, gives_up=True)
    until(lambda: pay_all(20, 10, 0.5) != "key_running", 30, 1)
    retry = pay_all(20, 10, 0.5)
    with excused_if(retry == "key_outcome_lost" and payouts() < 20):
        assert (retry, payouts()) == (20, 20)


@pytest.mark.open_bug("a claim is completed as soon as its response is too large to store")
def test_a_response_that_is_cut_behind_its_first_mebibyte_is_a_lost_outcome():
    mesh = Mesh().up()

    def die(request):
        request.read_body()
        request.answer(body=None, headers=NDJSON)
        for _ in range(15):
            request.chunk(b"{}\n" * 33_333)
            time.sleep(0.05)
        request.hang_up()
    mesh.handle_with(die)
    require(mesh.ask(key="batch").failure, "the response looked whole")
    listed = until(lambda: lost_keys(mesh), 3)
    retry = mesh.ask(key="batch").label
    with excused_if(retry == "409 key_answer_withheld"):
        assert (retry, listed) == ("409 key_outcome_lost", ["batch"])
    assert mesh.runs("batch") == 1


@pytest.mark.open_bug("a response is read only as fast as its client takes it")
def test_a_streamed_response_is_replayed_soon_after_its_client_has_lost_its_network():
    mesh = Mesh().up()
    client = mesh.client(ipv6=False)

    def stream(request):
        request.read_body()
        drop("client", f"ip daddr {client.source}")
        request.answer(body=None)
        for _ in range(9):
            request.chunk(b"r" * 100_000)
            time.sleep(0.1)
        request.chunk(b"")
    mesh.handle_with(stream)
    require(client.ask(key="batch", timeout=3).failure == "timeout", "the client was answered")
    until(lambda: mesh.ask(key="batch").status == 200, 10, 1)
    retry = mesh.ask(key="batch").label
    with excused_if(retry == "409 key_running"):
        assert retry == "200 replay"
    assert mesh.runs("batch") == 1


@pytest.mark.open_bug("only the gateway's own writes count as an upload's progress, and its socket holds megabytes")
def test_an_application_that_reads_an_upload_steadily_is_not_taken_for_silent():
    mesh, size = Mesh(extra="[gateway]\napplication_timeout_s = 3\n"), 1_200_000
    mesh.application().socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65536)  # no gateway can see what waits there
    mesh.up()

    def work_through(request):
        request.has_read_body = True
        for _ in range(size // 10_000):
            request.rfile.read(10_000)
            time.sleep(0.1)
        request.answer()
    mesh.handle_with(work_through)
    answer = mesh.ask(key="batch", body=b"a" * size, timeout=40)
    with excused_if(answer.label == "504 application_timeout"):
        assert answer.label == "200"
    assert mesh.runs("batch") == 1
