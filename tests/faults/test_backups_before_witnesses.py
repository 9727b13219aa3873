"""A regular backup runs while the nodes return. The one node that knows of the last rule has kept its disk."""
import time
from pathlib import Path

import pytest

from rig.mesh import Mesh
from rig.network import cut, heal
from rig.shell import require, sh, until

RULE = "11.0.0.2"
EITHER_ORDER = pytest.mark.parametrize("order", ["witness_first", "witness_last"])


def add_and_back_up(mesh):
    require(until(lambda: mesh.ctl(f"rules add drop {RULE}").code == 0, 60), "no rule is acknowledged")
    mesh.must("rules backup rules.txt")
    require(RULE in Path("rules.txt").read_text(), "the backup lacks the rule")
    time.sleep(3)  # for the site to note the version


def mesh_with_a_snapshot(settle=0):
    mesh = Mesh().up()
    time.sleep(settle)  # for the site to report its first orders
    mesh.must("rules add drop 11.0.0.1")
    mesh.kill("c-1")
    sh("cp -a state-c-1 snapshot")
    mesh.start("c-1")
    mesh.await_ready()
    mesh.must("rules backup rules.txt")  # which waits until the site has been heard
    return mesh


def recover(mesh, witness, order, bring_back_the_other):
    steps = [lambda: mesh.start(witness), bring_back_the_other]
    first, second = steps if order == "witness_first" else reversed(steps)
    first()
    require(until(lambda: mesh.ctl("rules list").code == 0, 40), "no controller leads")
    time.sleep(5)
    mesh.ctl("rules backup rules.txt")
    second()
    require(until(lambda: "ON HOLD" in mesh.ctl("rules status").text, 30), "the loss was never noticed")
    mesh.must("rules restore rules.txt")
    rules = mesh.must("rules list")
    assert "11.0.0.1" in rules and RULE in rules


@EITHER_ORDER
def test_a_rule_survives_the_removal_of_a_lost_origin(order):
    mesh = Mesh({"a": ["a1"], "b": ["b1"]}, controllers=3).up()
    mesh.must("rules add drop 11.0.0.1")
    mesh.kill("c-3", "b1")
    add_and_back_up(mesh)
    mesh.kill("c-1", "c-2", "a1", "s1")
    mesh.controllers, mesh.origins = ["c-3"], {"b": ["b1"]}
    mesh.init()
    for name in mesh.nodes():
        mesh.install(name)
    mesh.start("c-3", words="--force-store")
    recover(mesh, "s1", order, lambda: mesh.start("b1"))


@EITHER_ORDER
def test_a_rule_that_every_gateway_missed_survives_an_old_disk(order):
    mesh = mesh_with_a_snapshot()
    mesh.kill("a1")
    add_and_back_up(mesh)
    mesh.kill("c-1", "s1")
    sh("rm -r state-c-1; mv snapshot state-c-1")
    mesh.start("c-1")
    recover(mesh, "s1", order, lambda: mesh.start("a1"))


@EITHER_ORDER
def test_a_rule_that_a_cut_off_site_missed_survives_an_old_disk(order):
    mesh = mesh_with_a_snapshot()
    cut("s1")
    add_and_back_up(mesh)
    mesh.kill("c-1", "a1")
    sh("rm -r state-c-1; mv snapshot state-c-1")
    mesh.start("c-1")
    recover(mesh, "a1", order, lambda: heal("s1"))


def test_backups_wait_for_a_site_that_was_not_heard_since_a_restart():
    mesh = Mesh().up()
    mesh.must("rules add drop 11.0.0.1")
    mesh.must("rules backup rules.txt")
    saved = Path("rules.txt").read_text()
    mesh.kill("c-1")
    cut("s1")
    mesh.start("c-1")
    require(until(lambda: mesh.ctl(f"rules add drop {RULE}").code == 0, 60), "no rule is acknowledged")
    assert "site that is down" in mesh.ctl("rules backup rules.txt").text
    assert Path("rules.txt").read_text() == saved
    heal("s1")
    for words in ("rules backup rules.txt", "steering export plan.json"):
        assert until(lambda: mesh.ctl(words).code == 0, 30)
    assert RULE in Path("rules.txt").read_text()


@pytest.mark.parametrize("site", ["down", "blank"])
def test_the_saved_plan_survives_an_old_disk_that_no_site_has_vouched_for(site):
    mesh = mesh_with_a_snapshot(settle=3)
    mesh.must("steering mode frozen")
    mesh.must("steering export plan.json")
    mesh.kill("c-1")
    mesh.kill("s1", wipe=site == "blank")
    sh("rm -r state-c-1; mv snapshot state-c-1")
    mesh.start("c-1")
    if site == "blank":
        mesh.start("s1")
        require(until(Path("state-s1/steering-orders").exists, 40), "the site got no orders")
        mesh.await_ready()
        mesh.restart("c-1")
    require(until(lambda: mesh.ctl("steering").code == 0, 40), "no controller steers")
    refusal = mesh.ctl("steering export plan.json").text
    assert "frozen" in Path("plan.json").read_text()
    assert "rules resume" in refusal
    mesh.must("rules resume")
    mesh.must("steering export new.json")
