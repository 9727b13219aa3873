"""The nodes that are up have all missed the ledger's last change of voters, and the keys that were taken after it."""
import time

import pytest
from test_old_disks import await_answers, cut_power, pay_and_store, restore, says, snapshot, two_sites

from rig.client import tally
from rig.mesh import Mesh
from rig.shell import require, sh, until


def await_keys(mesh, prefix):
    require(until(lambda: all(mesh.ask(key=f"{prefix}-{n}", timeout=2).status == 200 for n in range(8)), 60), "no keys are taken")
    time.sleep(3)


def pay_at_a1_after_b1_served_alone(mesh):
    cut_power(mesh, "a1")
    await_keys(mesh, "without-a1")
    cut_power(mesh, "b1")
    mesh.start("a1")
    await_keys(mesh, "without-b1")
    return pay_and_store(mesh, "pay")


def retry(mesh, keys):
    """Returns how often each key has then run."""
    await_answers(mesh)
    until(lambda: mesh.ask(key="new", timeout=3).status == 200, 15)
    print(tally(mesh.pay(keys)), mesh.ctl("ledger status").text)
    return {mesh.runs(key) for key in keys}


@pytest.mark.parametrize("disk", ["own", "snapshot"])
@pytest.mark.parametrize("origins", [{"a": ["a1", "b1"]}, {"a": ["a1"], "b": ["b1"]}], ids=["lone", "two"])
def test_a_controller_on_a_snapshot_runs_no_key_again_that_only_an_absent_gateway_has(origins, disk):
    mesh = Mesh(origins).up()
    snapshot(mesh, "c-1")
    keys = pay_at_a1_after_b1_served_alone(mesh)
    cut_power(mesh, "a1", "c-1")
    if disk == "snapshot":
        restore()
    mesh.start("b1", "c-1")
    runs = retry(mesh, keys)
    assert runs == {1}


@pytest.mark.parametrize("disk", ["own", "blank", "snapshot"])
def test_a_gateway_that_has_lost_its_roster_does_not_vouch_for_a_refounded_stores(disk):
    mesh = Mesh({"a": ["a1"], "b": ["b1"], "c": ["c1"]}).up()
    snapshot(mesh, "c1")
    keys = pay_at_a1_after_b1_served_alone(mesh)
    cut_power(mesh, "a1", "c1", "c-1")
    sh("rm -r state-c-1" + " state-c1" * (disk == "blank"))
    if disk == "snapshot":
        restore()
    mesh.start("b1", "c1", "c-1")
    mesh.found_again()
    require(until(lambda: mesh.ctl("rules resume") and mesh.ask(timeout=2).status == 200, 40), "the service did not start")
    runs = retry(mesh, keys)
    assert runs == {1}


@pytest.mark.parametrize("old, site", [("c-1", "down"), ("c-1", "blank"), ("c1", "down")])
def test_no_key_runs_again_when_no_site_that_is_up_knows_of_the_last_voters(old, site):
    mesh = two_sites(origins={name: [f"{name}1"] for name in ("ab" if old == "c-1" else "abc")}).up()
    mesh.kill("s2")
    snapshot(mesh, old)  # no older than what s2 knows of it
    keys = pay_at_a1_after_b1_served_alone(mesh)
    cut_power(mesh, *{"a1", "c-1", "s1", old})
    restore()
    if site == "blank":
        sh("rm -r state-s1")
        mesh.start("s1")
    if old == "c1":
        sh("rm -r state-c-1")
    mesh.start(*{"b1", "c-1", "s2", old})
    if old == "c1":
        mesh.found_again()
        require(until(lambda: mesh.ctl("rules resume") and mesh.ask(timeout=2).status == 200, 40), "the service did not start")
    await_answers(mesh)
    assert not until(lambda: mesh.pay(keys) and any(mesh.runs(key) > 1 for key in keys), 5)
    assert says(mesh, "known only to a1")
    assert "needs force" in mesh.ctl("ledger retire a").text
    mesh.start("a1", *["s1"] * (site == "down"))
    assert until(lambda: tally(mesh.pay(keys)) == {"200 replay": 8} and mesh.ask(key="new").status == 200, 40)
