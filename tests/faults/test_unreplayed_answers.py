"""Responses that were stored, and that a retry does not get."""
import time
from pathlib import Path

from rig.client import tally
from rig.mesh import Mesh
from rig.shell import require, sh


def test_an_answer_can_be_supplied_for_a_response_that_was_withheld():
    mesh, archive = Mesh().up(), b"7z\xbc\xaf\x27\x1c" + bytes(40)
    with mesh.handling_with(lambda request: (request.read_body(), request.answer(200, archive))):
        require([mesh.ask(key="order").status for _ in range(2)] == [502, 409], "the response was not withheld")
    assert mesh.ctl("ledger resolve order not-run").code != 0
    Path("receipt").write_text("paid")
    assert mesh.ctl("ledger resolve order done --answer receipt --status 201").code == 0
    retry = mesh.ask(key="order")
    assert (retry.label, retry.body, mesh.runs("order")) == ("201 replay", b"paid", 1)


def test_one_sources_long_responses_do_not_erase_those_of_others():
    mesh = Mesh(cap=100, extra="[ledger]\nretention_s = 300\n")
    sh("mount -t tmpfs -o size=256m tmpfs state-a1")
    keys, path = [f"order-{n}" for n in range(10)], "/pay?size=50000"
    require(tally(mesh.up().pay(keys, path)) == {"200": 10}, "the payments failed")
    hog = mesh.client()
    for n in range(400):
        hog.ask("/pay?size=1000000", f"export-{n}")
        time.sleep(0.04)
    retries = tally(mesh.pay(keys, path))
    assert retries == {"200 replay": 10}
    assert {mesh.runs(key) for key in keys} == {1}
