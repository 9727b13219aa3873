"""A gateway falls silent during a payment, and comes back with its outcome when much else has happened."""
import signal
import threading
import time

import pytest

from rig.application import pay
from rig.client import tally
from rig.mesh import Mesh
from rig.shell import background, require, until

THREE = {"a": ["a1"], "b": ["b1"], "c": ["c1"]}
REPEAT_LOST = "[gateway.service.payments]\nrepeat_lost = true\n"


def state_of(mesh, key):
    return mesh.ctl(f"ledger show {key}").text.partition(":")[0]


def is_certainly_lost(mesh, key):
    listed = mesh.ctl("--json ledger lost").text
    return key in listed and "may_be_sent_by" not in listed


def pause_amid(mesh, gateway, keys, status=200):
    """Its server answers when the returned event is set."""
    may_answer = threading.Event()

    def answer_late(request):
        if not request.key or mesh.runs(request.key) > 1:
            return pay(request)
        request.read_body()
        may_answer.wait()
        request.answer(status, b"first")

    def send(key):
        until(lambda: mesh.runs(key) or mesh.client_of(gateway).ask(key=key, timeout=60) and mesh.runs(key), 60, 0.5)
    mesh.handle_with(answer_late)
    for key in keys:
        background(send, key)
    require(until(lambda: all(map(mesh.runs, keys)), 60), "the requests did not arrive")
    mesh.signal_all(gateway, signal.SIGSTOP)
    require(until(lambda: all(state_of(mesh, key) == "lost" for key in keys), 90, 0.5), "the outcomes are not lost")
    return may_answer


def retry(mesh, key):
    """Asks until the ledger and the application could be reached, and no earlier retry is in the way."""
    answers = []
    until(lambda: answers.append(mesh.ask(key=key, timeout=30)) or (
        answers[-1].status not in (0, 503) and answers[-1].label not in ("409 key_running", "409 key_held")), 90, 0.5)
    return answers[-1]


@pytest.mark.sleeps
def test_a_silent_gateways_keys_expire_only_after_it_is_known_to_have_stopped():
    mesh = Mesh(THREE | {"b": ["b1", "b2"], "c": ["c1", "c2"]}, extra="[ledger]\nretention_s = 300\n").up()
    pause_amid(mesh, "b2", ["given-up"])
    mesh.kill("b2")
    require(until(lambda: mesh.ctl("ledger stopped b2").code == 0 and is_certainly_lost(mesh, "given-up"), 90, 1), "b2 was not given up")
    may_answer = pause_amid(mesh, "c2", ["paused"])
    time.sleep(280)
    assert until(lambda: "seawall ledger stopped c2" in mesh.ctl("status").text, 120, 1)
    assert retry(mesh, "paused").label == "409 key_outcome_lost"
    assert until(lambda: state_of(mesh, "given-up") == "unused", 60, 1)

    may_answer.set()
    mesh.signal_all("c2", signal.SIGCONT)
    assert until(lambda: (status := mesh.ctl("ledger status")).code == 0 and "ledger stopped" not in status.text, 90, 1)
    assert retry(mesh, "paused").label in ("200 replay", "409 key_outcome_lost")
    assert mesh.runs("paused") == 1


@pytest.mark.parametrize("way", ["not_run", "repeat_lost"])
def test_a_late_error_hides_neither_the_receipt_nor_the_loss_of_a_retry(way):
    mesh = Mesh(THREE | {"c": ["c1", "c2"]}, extra=REPEAT_LOST * (way == "repeat_lost")).up()
    may_answer = pause_amid(mesh, "c2", ["paid", "lost", "witness"], 502)
    for key in ("paid", "lost") * (way == "not_run"):
        until(lambda: mesh.ctl(f"ledger resolve {key} not-run --stopped c2").code == 0, 60, 1)
    require(until(lambda: retry(mesh, "paid").label == "200 replay", 60), "the retry did not run")
    with mesh.handling_with(lambda request: (request.read_body(), request.hang_up() if request.key else request.answer())):
        require(until(lambda: retry(mesh, "lost") and mesh.runs("lost") > 1, 60), "the retry did not run")

    may_answer.set()
    mesh.signal_all("c2", signal.SIGCONT)
    mesh.await_service()
    until(lambda: state_of(mesh, "witness") == "answered", 30, 0.5)  # by then c2 has told of its outcomes
    assert tally(retry(mesh, "paid") for _ in range(10)) == {"200 replay": 10}
    assert until(lambda: '"lost"' in mesh.ctl("ledger lost").text, 60, 0.5)
