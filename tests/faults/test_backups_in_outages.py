"""Backups around an outage of the controllers."""
from pathlib import Path

import pytest

from rig.mesh import Mesh
from rig.shell import require, sh, until
from test_replaced_stores import take_a_snapshot_of_the_controller


def test_an_old_store_gives_no_backup_before_it_has_heard_the_nodes():
    mesh, backups = Mesh().up(), ["rules backup rules.txt", "steering export plan.json"]
    take_a_snapshot_of_the_controller(mesh)
    mesh.must("rules add drop 11.0.0.1")
    for words in backups:
        mesh.must(words)
    saved = sh("cat rules.txt plan.json")
    mesh.kill(*mesh.nodes())
    sh("rm -rf state-c-1; mv snapshot state-c-1")
    mesh.start("c-1")
    require(until(lambda: mesh.ctl("rules list").code == 0, 40), "no controller leads")
    assert [mesh.ctl(words).code for words in backups] == [1, 1]
    assert sh("cat rules.txt plan.json") == saved


@pytest.mark.parametrize("words", ["--force-store", ""], ids=["forced", "not_forced"])
def test_a_store_that_missed_only_steering_commands_keeps_the_mode_and_spares_the_saved_plan(words):
    mesh = Mesh().up()
    take_a_snapshot_of_the_controller(mesh)
    mesh.must("steering mode frozen")
    mesh.must("steering export plan.json")
    saved = Path("plan.json").read_text()
    mesh.kill("c-1")
    sh("rm -rf state-c-1; mv snapshot state-c-1")
    mesh.start("c-1", words=words)
    require(until(lambda: mesh.ctl("rules backup rules.txt").code == 0, 40), "the rules are in doubt too")
    assert until(lambda: mesh.local("c-1")["steering"].get("mode") == "frozen", 10)
    assert until(lambda: mesh.ctl("steering export plan.json").code == 2, 10)
    assert Path("plan.json").read_text() == saved
    mesh.must("steering import plan.json")
    mesh.must("steering export plan.json")


def test_a_forced_store_exports_no_plan_until_it_is_accepted_although_no_site_remembers():
    mesh = Mesh().up()
    take_a_snapshot_of_the_controller(mesh)
    mesh.must("steering mode frozen")
    mesh.must("steering export plan.json")
    mesh.kill("c-1")
    mesh.kill("s1", wipe=True)
    sh("rm -rf state-c-1; mv snapshot state-c-1")
    mesh.start("c-1", words="--force-store")
    mesh.start("s1")
    require(until(lambda: mesh.ctl("rules backup rules.txt").code == 0, 40), "the rules are in doubt too")
    assert until(lambda: mesh.ctl("steering export plan.json").code == 2, 15)
    assert "frozen" in Path("plan.json").read_text()
    mesh.must("rules resume")
    assert until(lambda: mesh.ctl("steering export new.json").code == 0, 15)


def test_a_backup_keeps_a_private_file_private():
    mesh = Mesh().up()
    for words in ("rules backup", "steering export"):
        sh("install -m 600 /dev/null saved")
        Path("saved.new").write_text("an edited copy")
        mesh.must(f"{words} saved")
        assert Path("saved.new").read_text() == "an edited copy" and len(list(Path().glob("saved*"))) == 2
        assert Path("saved").read_text() and Path("saved").stat().st_mode & 0o777 == 0o600
        assert "format" in mesh.must(f"{words} -") and not Path("-").exists()
