"""Honest requests and repeats that do not get their due."""
import pytest

from rig.client import tally
from rig.mesh import Mesh
from rig.shell import require, together, until


@pytest.mark.open_bug("these statuses are taken to mean that the application did nothing")
def test_a_payment_that_ran_before_a_declining_status_does_not_run_again():
    mesh = Mesh().up()
    for _ in range(2):
        mesh.ask("/pay?status=408", "pay")
    assert mesh.runs("pay") == 1


@pytest.mark.open_bug("an answer over 1 MiB is not stored")
def test_a_large_answer_is_replayed():
    mesh = Mesh().up()
    require(mesh.ask("/pay?size=1500000", "pay").status == 200, "the payment failed")
    assert mesh.ask("/pay?size=1500000", "pay").label == "200 replay"


@pytest.mark.open_bug("without account_header, all merchants share one set of keys")
def test_two_merchants_may_use_the_same_key():
    mesh = Mesh().up()
    answers = [mesh.ask(key="order-1001", headers={"Authorization": f"Bearer {name}"}) for name in ("first", "second")]
    assert tally(answers) == {"200": 2}


@pytest.mark.open_bug("a detour to a gateway that has just died counts as sent")
def test_a_request_that_never_ran_gets_no_502():
    mesh = Mesh({"a": ["a1"], "b": ["b1"], "c": ["c1"]}).up()
    clients = [mesh.client_of("a1") for _ in range(20)]
    mesh.application("a").stop()
    require(until(lambda: clients[0].ask().status == 200, 10), "no request takes a detour")
    mesh.kill("b1")
    answers = together(lambda n: clients[n].ask(key=f"pay-{n}"), range(20))
    assert not [n for n, answer in enumerate(answers) if answer.status == 502 and not mesh.runs(f"pay-{n}")]
