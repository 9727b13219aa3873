"""Only an operator founds a store: once for a new mesh, and by force after a loss."""
import json

import pytest

from rig.mesh import Mesh
from rig.shell import require, run, sh, until
from test_store_recovery import is_on_hold


def unfounded(**settings):
    mesh = Mesh(**settings)
    mesh.founds = False
    mesh.init()
    mesh.router.start()
    return mesh


def says(mesh, words):
    return until(lambda: words in mesh.ctl("status").text, 20)


def lose_every_disk(mesh, then=""):
    mesh.kill(*mesh.gateways(), *mesh.controllers, wipe=True)
    mesh.stop("s1")
    sh(f"rm -r state-s1; {then}")
    require(until(lambda: not mesh.router.routes(), 20), "the route stays")
    mesh.start(*mesh.nodes())


def test_blank_controllers_wait_for_each_other_and_then_for_the_operator():
    mesh = unfounded(controllers=3)
    mesh.start("c-1", "c-2", "a1", "s1")
    assert says(mesh, "c-1 lacks a store, and waits for c-3")
    code, text = mesh.ctl("found --wait 1")
    assert code == 1 and "waits for c-3" in text
    mesh.start("c-3")
    assert says(mesh, "c-3 lacks a store, and waits for `seawall found`")
    assert "waits for `seawall found`" in mesh.log("c-3")
    assert not until(mesh.leader, 5)
    assert mesh.json("found") == {"changed": True}
    assert mesh.await_service().ask(key="pay").label == "200"


def test_a_refused_founding_leaves_the_mesh_new():
    mesh = unfounded(extra='[[user]]\nname = "admin"\nrole = "writer"\n[[user]]\nname = "viewer"\nrole = "reader"\n')
    mesh.start(*mesh.nodes())
    sh("cp -a profiles copy; cp -a profiles/admin alone")
    for profile, cause in [("profiles/viewer", "may only read"), ("copy/admin", "is a copy"), ("alone", "is another")]:
        code, text = run(f"{mesh.program} --config {profile} found")
        assert code == 2 and cause in text
    assert "needs force" in sh("curl -s -d {} --unix-socket /run/c-1/api.sock http://localhost/v1/founding")
    assert json.loads(sh(f"{mesh.program} --config profiles/admin/ --json found")) == {"changed": True}
    assert mesh.await_service().ask(key="pay").label == "200"


def test_founding_a_mesh_that_has_its_store_changes_nothing():
    mesh = Mesh(controllers=3).up()
    mesh.must("rules add drop 192.0.2.1")
    require(mesh.ask(key="pay").status == 200, "the payment failed")
    assert [mesh.json(words) for words in ("found", "found --force")] == [{"changed": False}] * 2

    mesh.kill("c-3")
    mesh.kill("c-1", "c-2", wipe=True)
    mesh.start("c-1", "c-2")
    require(says(mesh, "c-1 lacks a store, and waits for c-3"), "they do not start")
    assert mesh.ctl("found --force --wait 2").code == 1
    mesh.start("c-3")
    assert mesh.json("found --force") == {"changed": False}
    assert mesh.await_service().ask(key="pay").label == "200 replay"
    assert "192.0.2.1" in mesh.must("rules list")


@pytest.mark.several_shards
def test_a_second_founding_needs_force_and_keeps_the_keys_that_the_gateways_have():
    mesh = Mesh().up()
    require(mesh.ask(key="pay").status == 200, "the payment failed")
    mesh.kill("c-1", wipe=True)
    mesh.start("c-1")
    assert says(mesh, "or for `seawall found --force`")
    code, text = mesh.ctl("found")
    assert code == 2 and "founded before" in text
    assert "earlier store" in sh("curl -s -d '{\"new_mesh\": true}' --unix-socket /run/c-1/api.sock http://localhost/v1/founding")
    assert [answer.label for answer in mesh.pay(["pay", "meanwhile"])] == ["200 replay", "200"]
    mesh.must("found --force")
    assert until(lambda: is_on_hold(mesh), 30)
    mesh.must("rules resume")
    mesh.await_service()
    assert [answer.label for answer in mesh.pay(["pay", "meanwhile", "new"])] == ["200 replay", "200 replay", "200"]


@pytest.mark.parametrize("restore", ["true", "rm -r profiles; cp -a backup profiles", "cp -a backup/. profiles"],
                         ids=["same_folder", "from_a_backup", "under_a_backup"])
def test_a_script_that_runs_again_founds_no_wiped_mesh(restore):
    mesh = unfounded()
    sh("cp -a profiles backup")
    mesh.start(*mesh.nodes())
    mesh.ctl("found")
    require(mesh.await_service().ask(key="pay").status == 200, "the payment failed")
    lose_every_disk(mesh)
    sh(restore)
    mesh.init()
    code, text = mesh.ctl("found")
    assert not until(lambda: mesh.ask(key="pay", timeout=1).status == 200, 12)
    assert code == 2 and "--force" in text and not mesh.leader()


@pytest.mark.parametrize("way", ["found", "force_store"])
def test_a_store_that_is_forced_on_a_wiped_mesh_takes_no_key_until_the_ledger_is_forced(way):
    mesh = Mesh().up()
    require(mesh.ask(key="pay").status == 200, "the payment failed")
    lose_every_disk(mesh)
    if way == "found":
        mesh.found_again()
    else:
        mesh.kill("c-1")
        mesh.start("c-1", words="--force-store")
    require(until(lambda: mesh.ctl("rules resume").code == 0, 40), "the rules did not resume")
    require(until(lambda: mesh.ask(timeout=2).status == 200, 40), "the service did not start")
    mesh.restart("c-1")
    require(until(mesh.leader, 30), "the store did not resume")
    assert not until(lambda: mesh.ask(key="pay").status != 503, 5)
    assert "force-change" in mesh.must("ledger status")
    mesh.must("ledger force-change")
    assert until(lambda: mesh.ask(key="new").status == 200, 20)


def test_a_wiped_mesh_runs_no_key_again_on_a_store_that_a_trial_has_left():
    mesh = Mesh()
    mesh.init()
    mesh.start("c-1")
    require(until(mesh.leader, 30), "the trial has no store")
    if mesh.founder:
        mesh.founder.wait()
    mesh.stop("c-1")
    sh("mv state-c-1 trial; rm -r profiles etc-*")
    require(mesh.up().ask(key="pay").status == 200, "the payment failed")
    lose_every_disk(mesh, then="mv trial state-c-1")
    require(until(lambda: mesh.ctl("rules resume").code == 0, 40), "the rules did not resume")
    require(until(lambda: mesh.ask(timeout=2).status == 200, 40), "the service did not start")
    assert not until(lambda: mesh.ask(key="pay").status != 503, 5)
