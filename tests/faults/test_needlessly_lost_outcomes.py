"""A payment that its application has answered keeps its response."""
import contextlib
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from rig.application import pay
from rig.client import request_bytes
from rig.mesh import Mesh
from rig.shell import require, until


def settled_retry(mesh):
    def retry():
        answer = mesh.ask(key="pay", timeout=3)
        return answer.status not in (0, 503) and answer.label != "409 key_running" and answer.label
    return until(retry, 60, 0.3)


def test_a_payment_keeps_its_response_after_many_interim_ones():
    def work(request):
        request.read_body()
        for _ in range(120 if request.key else 0):
            request.wfile.write(b"HTTP/1.1 102 Processing\r\n\r\n")
            time.sleep(0.02)
        request.answer(200, b"paid")
    mesh = Mesh().up()
    mesh.handle_with(work)
    sock = mesh.client().connect(30)
    sock.sendall(request_bytes(key="pay", headers={"Connection": "close"}))
    last = sock.makefile("rb").read().rpartition(b"HTTP/1.1 ")[2]
    assert last[:3] == b"200"
    assert settled_retry(mesh) and mesh.runs("pay") == 1


def test_a_shard_that_is_paused_for_five_seconds_keeps_its_payments():
    mesh = Mesh().up()
    shard = mesh.workers("a1")[0]
    client = mesh.client_of_shard("a1", shard)

    def pause_and_pay(request):
        if request.key:
            os.kill(shard, signal.SIGSTOP)
        pay(request)
    mesh.handle_with(pause_and_pay)
    payment = ThreadPoolExecutor().submit(client.ask, key="pay", timeout=60)
    require(until(lambda: mesh.runs("pay"), 10), "the payment did not arrive")
    time.sleep(5)
    with contextlib.suppress(ProcessLookupError):
        os.kill(shard, signal.SIGCONT)
    labels = payment.result().label, settled_retry(mesh)
    assert labels == ("200", "200 replay")
    assert mesh.runs("pay") == 1
