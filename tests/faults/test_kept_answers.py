"""Responses that a retry must get again, although they were long or withheld, or their gateway lost its voter."""
import base64
import time
from pathlib import Path

import pytest

from rig.client import tally
from rig.mesh import Mesh
from rig.shell import background, require, together, until


@pytest.mark.several_shards
def test_long_responses_are_all_replayed_under_a_small_cap():
    mesh = Mesh({"a": ["a1", "a2"]}, cap=100).up()
    client, steady, burst = mesh.client_of("a1"), [f"steady-{n}" for n in range(40)], [f"burst-{n}" for n in range(30)]
    path, first = "/pay?size=900000", []
    for key in steady:
        first.append(client.ask(path, key))
        time.sleep(0.05)
    first += mesh.pay(burst, path)
    require(tally(first) == {"200": 70}, tally(first))

    def retry(key):
        return until(lambda: "Retry-After" not in (answer := client.ask(path, key)).headers and answer, 30)
    retries = [retry(key) for key in steady + burst]
    assert tally(retries) == {"200 replay": 70}
    assert all(again.body == answer.body for again, answer in zip(retries, first))
    assert mesh.metrics("a1")["ledger_dropped_answers_total"] == 0


@pytest.mark.several_shards
def test_acknowledged_payments_keep_their_responses_when_a_lone_supervisor_is_killed():
    mesh, keys, path = Mesh().up(), [f"order-{n}" for n in range(15)], "/pay?delay=2"
    clients, answers = [mesh.client_of("a1") for _ in keys], []
    background(lambda: answers.extend(together(lambda n: clients[n].ask(path, keys[n]), range(len(keys)))))
    require(until(lambda: all(map(mesh.runs, keys)), 10, 0.01), "the requests did not run")
    mesh.processes["a1"].kill()
    mesh.start("a1")
    require(tally(until(lambda: answers, 20)) == {"200": 15}, "the payments were not acknowledged")
    mesh.await_service()
    assert until(lambda: not list(Path("/run/a1").glob("ledger-updates-*")), 10)
    assert tally(mesh.pay(keys, path)) == {"200 replay": 15}


def test_a_withheld_response_is_replayed_once_its_address_may_be_shown():
    mesh = Mesh({"a": ["a1", "a2"]}).up()
    token = base64.urlsafe_b64encode(b'{"iss":"http://10.0.0.99/receipts"}')
    first, other = mesh.client_of("a1"), mesh.client_of("a2")

    def sign(request):
        request.read_body()
        request.answer(200, None, {"Set-Cookie": f"session={token.decode()}"} if request.path == "/cookie" else {})
        for part in (b"paid ", token if request.path == "/body" else b"it", b" ", b"in full"):
            time.sleep(0.2)
            request.chunk(part)
        request.chunk(b"")

    def configure(line, *names):
        mesh.extra = f'[gateway.service.payments]\n{line} = ["10.0.0.99"]\n'
        mesh.init()
        mesh.reload(*names)
    clients = {"/cookie": first, "/body": mesh.client_of("a1")}
    mesh.handle_with(sign)
    configure("hidden_addresses", "a1")
    time.sleep(1)
    assert {client.ask(path, path).status for path, client in clients.items()} <= {502, 0}
    assert [other.ask(path, path).label for path in clients] == ["409 key_answer_withheld"] * 2, "a2 hides what a1 did"

    configure("shown_addresses")
    for path in clients:
        retry = until(lambda: (answer := mesh.ask(path, path)).label == "200 replay" and answer, 10)
        assert retry and token in retry.body + retry.headers.as_bytes() and b"in full" in retry.body
        assert mesh.runs(path) == 1
