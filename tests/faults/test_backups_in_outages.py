"""Backups around an outage of the controllers."""
import time

import pytest

from rig.mesh import Mesh
from rig.open_bug import excused_if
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


@pytest.mark.open_bug("a restore cannot tell how much of a backup's age was an outage")
def test_a_restore_keeps_a_block_whose_time_stood_still():
    mesh = Mesh().up()
    mesh.must("rules add drop 11.0.0.1 for 1h")
    mesh.must("rules add drop 11.0.0.2 for 12s")
    mesh.must("rules backup rules.txt")
    mesh.kill("c-1", wipe=True)
    time.sleep(15)
    require(not mesh.router.answers_syn(1, "11.0.0.2"), "the block has ended")
    mesh.start("c-1")
    mesh.found_again()
    mesh.must("rules restore rules.txt")
    rules = mesh.must("rules list")
    with excused_if("11.0.0.1" in rules):
        assert "11.0.0.2" in rules
