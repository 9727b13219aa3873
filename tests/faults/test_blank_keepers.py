"""The controllers and sites lose their disks, and with them their record of how far the gateways' ledger had got."""
import pytest

from rig.client import tally
from rig.mesh import Mesh
from rig.open_bug import excused_if
from rig.shell import require, sh, until
from test_old_disks import assert_none_runs_again, await_answers, cut_power, pay_and_store, pay_new, says
from test_store_recovery import THREE_ORIGINS


def wipe(mesh, *names):
    cut_power(mesh, *names)
    sh("rm -r " + " ".join(f"state-{name}" for name in names))


@pytest.mark.parametrize("origins", [None, THREE_ORIGINS], ids=["lone", "three"])
def test_gateways_on_snapshots_run_no_key_again_when_every_other_disk_is_blank(origins):
    mesh = Mesh(origins).up()
    pay_and_store(mesh, "early")
    mesh.kill(*mesh.gateways())
    sh("mkdir snapshot; cp -a state-?1 snapshot/; rm -r snapshot/state-s1")
    mesh.start(*mesh.gateways())
    mesh.await_service()
    await_answers(mesh)
    keys = pay_new(mesh, "pay")
    wipe(mesh, *mesh.nodes())
    sh("cp -a snapshot/. .")
    mesh.start(*mesh.nodes())
    mesh.found_again()
    require(until(lambda: mesh.ctl("rules resume") and mesh.ask(timeout=2).status == 200, 40), "the service did not start")
    assert_none_runs_again(mesh, keys)

    cut_power(mesh, *mesh.nodes())
    mesh.start(*mesh.nodes())
    assert_none_runs_again(mesh, keys)
    assert says(mesh, "a controller or site that remembers it")
    mesh.must("ledger force-change")
    assert until(lambda: mesh.ask(key="new").status == 200, 20)
    assert mesh.ask(key="early-0").label == "200 replay"


@pytest.mark.parametrize("origins", [None, THREE_ORIGINS], ids=["lone", "three"])
def test_a_site_vouches_for_gateways_that_reboot_as_the_controllers_disk_is_lost(origins):
    mesh = Mesh(origins).up()
    keys = pay_new(mesh, "pay")
    cut_power(mesh, *mesh.nodes())
    sh("rm -r state-c-1")
    mesh.start(*mesh.nodes())
    mesh.found_again()
    assert until(lambda: mesh.ctl("rules resume") and mesh.ask(key="new", timeout=2).status == 200, 40)
    assert "200" not in tally(mesh.pay(keys))


@pytest.mark.parametrize("kind", ["files", pytest.param("blocks", marks=pytest.mark.open_bug("no disk is left that knows of a later key"))])
def test_a_mesh_whose_every_disk_is_a_snapshot_runs_no_key_again(kind):
    mesh = Mesh().up()
    early = pay_new(mesh, "early")
    mesh.kill(*mesh.nodes())
    sh("mkdir snapshot; cp -a state-* snapshot/")
    if kind == "blocks":  # these files then come back with their inodes
        sh("for file in state-*/ledger-reach; do ln -f $file snapshot/$file; done")
    mesh.start(*mesh.nodes())
    key = pay_new(mesh.await_service(), "pay")[0]
    wipe(mesh, *mesh.nodes())
    sh("mv snapshot/* ." if kind == "blocks" else "cp -a snapshot/. .")
    mesh.start(*mesh.nodes())
    assert_none_runs_again(mesh, early)
    runs_again = until(lambda: mesh.ask(key=key).label == "200", 5)
    with excused_if(kind == "blocks" and mesh.ask(key=key).label == "200 replay" and mesh.runs(key) == 2):
        assert not runs_again
    if not runs_again:
        assert says(mesh, "a controller or site that remembers it")
        mesh.must("ledger force-change")
    assert until(lambda: mesh.ask(key="new").status == 200, 20)


NEW_AUTHORITY = pytest.mark.open_bug("`seawall init` into an empty folder makes another mesh, which has no past")


@pytest.mark.parametrize("words, wiped", [
    pytest.param("found --force", ["c-1"], id="forced-controller"),
    pytest.param("found --force", ["c-1", "a1", "s1"], id="forced-all"),
    pytest.param("found", ["c-1"], id="as_new-controller"),
    pytest.param("found", ["c-1", "a1", "s1"], id="as_new-all", marks=NEW_AUTHORITY)])
def test_a_mesh_that_has_lost_its_profiles_too_runs_no_key_again(words, wiped):
    mesh = Mesh().up()
    key = pay_new(mesh, "pay")[0]
    cut_power(mesh, *mesh.nodes())
    sh("rm -r profiles etc-* " + " ".join(f"state-{name}" for name in wiped))
    mesh.founds = False
    mesh.init()
    mesh.start(*mesh.nodes())
    mesh.must(words)
    if "--force" in words:
        mesh.must("rules resume")
    await_answers(mesh)
    runs_again = until(lambda: mesh.ask(key=key).label == "200", 5)
    with excused_if(words == "found" and "a1" in wiped and mesh.ask(key=key).label == "200 replay" and mesh.runs(key) == 2):
        assert not runs_again
