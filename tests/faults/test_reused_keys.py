"""Keys that expire while a voter is down, and are then used again."""
import time

import pytest

from rig.client import tally
from rig.mesh import Mesh
from rig.shell import now, require


@pytest.mark.sleeps
def test_a_voter_that_missed_an_expiry_hides_no_later_payment():
    mesh = Mesh({"a": ["a1", "a2"], "b": ["b1", "b2"], "c": ["c1"]}, extra="[ledger]\nretention_s = 300\n").up()
    bodies = {f"paid-{n}": b"amount=500" if n % 2 else b"amount=900" for n in range(20)}
    lost = [f"lost-{n}" for n in range(40)]
    require(tally(mesh.pay([*bodies, *lost])) == {"200": 60}, "the payments failed")
    time.sleep(250)
    mesh.kill("c1")
    time.sleep(60)
    mesh.receipts.clear()
    new = {key: mesh.ask(key=key, body=body) for key, body in bodies.items()}
    require(tally(new.values()) == {"200": 20}, tally(new.values()))
    mesh.lose(lost)
    returned = now()
    mesh.start("c1")
    mesh.await_service()
    for client in map(mesh.client_of, ["c1", "a1", "b2"]):
        assert [key for key, body in bodies.items() if client.ask(key=key, body=body).body != new[key].body] == []

    time.sleep(5)  # a2 and b2 are to copy their new ranges from c1
    mesh.kill("b1", "b2")
    time.sleep(10)
    mesh.kill("a1")
    time.sleep(10)
    mesh.start("b2")
    time.sleep(max(10, returned + 70 - now()))  # until c1 has itself run for a retention
    retries = tally(mesh.pay(lost))
    assert [mesh.runs(key) for key in lost] == [1] * 40, retries
    assert len(mesh.json("ledger lost")["lost"]) == 40
