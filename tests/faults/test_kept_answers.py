"""Responses that a retry must get again, although they were long, or their gateway lost its voter."""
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
