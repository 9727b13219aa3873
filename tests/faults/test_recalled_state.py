"""What the sites' memories do for a store that is lost, or has gone back."""
import time
from pathlib import Path

import pytest
from test_old_disks import cut_power, two_sites
from test_replaced_stores import take_a_snapshot_of_the_controller

from rig.mesh import Mesh
from rig.shell import require, sh, until


def mode_of(mesh):
    return mesh.local("c-1").get("steering", {}).get("mode")


def proven_version_at(site):
    file = Path(f"state-{site}/rules-version")
    require(until(lambda: file.exists() and "unproven" not in file.read_text(), 30), "the site noted no version")
    return file.read_text()


@pytest.mark.parametrize("store", ["kept", "lost"])
def test_the_file_sets_the_steering_mode_if_no_command_ever_did(store):
    mesh = Mesh().up()
    for words in ("rules backup rules.txt", "steering export plan.json", "steering import plan.json"):
        mesh.must(words)
    time.sleep(2)  # for the site to hear of the import
    if store == "lost":
        mesh.kill("c-1", wipe=True)
        mesh.start("c-1")
        mesh.found_again()
    mesh.must("rules restore rules.txt")
    time.sleep(3)  # for the site to report
    mesh.must("steering import plan.json")
    mesh.extra = '[steering]\nmode = "frozen"\n'
    mesh.init()
    mesh.reload()
    is_frozen = until(lambda: mode_of(mesh) == "frozen", 5)
    assert is_frozen


@pytest.mark.parametrize("s2", ["up", "down"])
def test_an_old_store_spares_the_saved_plan_if_a_site_knows_of_a_later_mode(s2):
    mesh = two_sites().up()
    take_a_snapshot_of_the_controller(mesh)
    mesh.must("steering mode frozen")
    mesh.must("steering export plan.json")
    time.sleep(2)  # for the sites to hear of the mode
    mesh.kill("c-1", *["s2"] * (s2 == "down"))
    sh("rm -rf state-c-1; mv snapshot state-c-1")
    mesh.start("c-1")
    require(until(lambda: mesh.ctl("rules backup rules.txt").code == 0, 40), "the rules are in doubt too")
    until(lambda: mode_of(mesh) == "frozen", 5)
    mesh.ctl("steering export plan.json")
    assert "frozen" in Path("plan.json").read_text()


@pytest.mark.parametrize("controller", ["stays", "restarts", "goes_back_again"])
def test_a_blank_site_never_vouches_for_the_old_store_that_filled_it(controller):
    mesh = two_sites(origins={"a": ["a1"], "b": ["b1"]}).up()
    mesh.must("rules add drop 11.0.0.1")
    old_version = proven_version_at("s2")
    mesh.kill("b1", "c-1")
    sh("cp -a state-c-1 old")
    mesh.start("c-1")
    require(until(lambda: mesh.ctl("rules add drop 11.0.0.2").code == 0, 60), "no rule is acknowledged")
    mesh.must("rules backup rules.txt")
    mesh.kill("a1", "s2")
    mesh.kill("c-1", "s1", wipe=True)
    sh("cp -a old older; mv old state-c-1")
    Path("state-s2/rules-version").write_text(old_version)
    mesh.start("c-1", "b1", "s1", "s2")
    require(until(lambda: mesh.local("s1", "/v1/lease").get("enforced"), 40), "the site got no rules")
    if controller == "restarts":
        mesh.restart("c-1")
    if controller == "goes_back_again":
        require(until(Path("state-s1/rules-version").exists, 10), "the site noted no version")
        mesh.kill("c-1", "s1", "s2", "b1")
        sh("rm -r state-c-1; mv older state-c-1")
        mesh.start("c-1", "b1", "s1")
        require(until(lambda: mesh.ctl("rules list").code == 0, 40), "no controller leads")
    until(lambda: mesh.ctl("rules backup rules.txt").code == 0, 10)
    saved = Path("rules.txt").read_text()
    assert "11.0.0.1" in saved and "11.0.0.2" in saved


def test_after_a_power_cut_only_the_backup_of_the_rules_awaits_every_node():
    mesh = Mesh({"a": ["a1"], "b": ["b1"]}).up()
    mesh.must("rules add drop 11.0.0.1")
    proven_version_at("s1")
    time.sleep(3)  # for the site to store its orders
    mesh.kill(*mesh.nodes())
    mesh.start("c-1", "b1", "s1")
    assert until(lambda: mesh.ctl("steering export plan.json").code == 0, 40)
    assert until(lambda: "start a1," in mesh.ctl("rules backup rules.txt").text, 40)
    mesh.start("a1")
    assert until(lambda: mesh.ctl("rules backup rules.txt").code == 0, 40)


def test_a_recovered_mesh_still_exports_after_its_controller_restarts():
    mesh = two_sites(controllers=3).up()
    mesh.must("rules backup rules.txt")
    mesh.must("steering export plan.json")
    mesh.kill("c-2", "c-3", wipe=True)
    mesh.kill("s2", wipe=True)
    mesh.stop("c-1")
    mesh.start("c-1", words="--force-store")
    mesh.start("c-2", "c-3", "s2")
    mesh.await_ready()
    for words in ("rules restore rules.txt", "steering import plan.json", "rules resume", "steering export plan.json"):
        mesh.must(words)
    mesh.restart(mesh.leader())
    mesh.await_ready()
    until(lambda: mesh.ctl("steering export plan.json").code == 0, 15, 1)
    assert mesh.ctl("steering export plan.json") == (0, "")


def test_a_forced_store_takes_back_the_mode_from_sites_that_return_in_turn():
    mesh = two_sites().up()
    take_a_snapshot_of_the_controller(mesh)
    mesh.must("steering mode frozen")
    time.sleep(2)
    cut_power(mesh, "c-1", "s2")
    sh("rm -rf state-c-1; mv snapshot state-c-1")
    mesh.start("c-1", words="--force-store")
    require(until(lambda: mesh.ctl("steering").code == 0, 40), "no controller leads")
    time.sleep(5)
    mesh.restart("c-1")
    mesh.start("s2")
    mesh.await_ready()
    assert until(lambda: mode_of(mesh) == "frozen", 10)
