"""A store that has lost its last rosters must not let the voters of an older one run paid keys again."""
import time

from rig.client import tally
from rig.mesh import Mesh
from rig.shell import require, together, until

KEYS = [f"order-{n}" for n in range(30)]


def pay_without(mesh, *voters):
    """They stop one after the other, so the ledger keeps its majority."""
    for name in voters:
        mesh.kill(name)
        time.sleep(10)
    require(tally(mesh.pay(KEYS)) == {"200": len(KEYS)}, "a payment failed")
    mesh.must("rules backup rules.txt")
    time.sleep(12)  # Voters tell the sites of their logs every 10 s.


def check_retries(mesh):
    until(lambda: mesh.ask(timeout=2).status == 200, 60, 1)
    time.sleep(15)
    together(lambda key: mesh.ask(key=key), KEYS)
    most_runs = max(mesh.runs(key) for key in KEYS)
    assert most_runs == 1


def test_no_key_runs_again_when_a_forced_store_has_an_old_roster():
    mesh = Mesh({"a": ["a1"], "b": ["b1"]}, controllers=3).up()
    pay_without(mesh, "b1", "c-3")
    mesh.kill("a1", "c-1", "c-2")
    mesh.start("b1")
    mesh.start("c-3", words="--force-store")
    check_retries(mesh)


def test_no_key_runs_again_when_a_refounded_store_hears_an_old_roster():
    mesh = Mesh({"a": ["a1"], "b": ["b1", "b2"], "c": ["c1"]}).up()
    pay_without(mesh, "c1", "b1")
    mesh.kill("a1", "b2")
    mesh.kill("c-1", wipe=True)
    mesh.start("c-1", "b1", "c1")
    mesh.found_again()
    mesh.must("rules restore rules.txt")
    check_retries(mesh)


def test_no_key_runs_again_when_two_blank_controllers_join_one_that_was_away():
    mesh = Mesh({"a": ["a1"], "b": ["b1"]}, controllers=3).up()
    pay_without(mesh, "b1", "c-3")
    mesh.kill("a1")
    mesh.kill("c-1", "c-2", wipe=True)
    mesh.start("b1", *mesh.controllers)
    check_retries(mesh)


def test_no_key_runs_again_when_an_edit_leaves_only_a_controller_that_was_away():
    mesh = Mesh({"a": ["a1"], "b": ["b1"]}, controllers=3).up()
    pay_without(mesh, "b1", "c-3")
    mesh.kill("a1", "c-1", "c-2")
    mesh.start("b1", "c-3")
    require(until(lambda: mesh.local("b1") and mesh.local("c-3"), 30), "they did not start")
    mesh.controllers = ["c-3"]
    mesh.init()
    for name in ("c-3", "b1", "s1"):
        mesh.try_reload(name)
    check_retries(mesh)
