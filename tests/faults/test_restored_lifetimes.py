"""How much of a backup's age a restore counts against expiring rules."""
import time

import pytest

from rig.mesh import Mesh
from rig.open_bug import excused_if


@pytest.mark.parametrize("before", ["rules status", pytest.param("rules restore rules.txt", marks=pytest.mark.open_bug(
    "an outage is left out of a backup's age only while the store is on hold"))], ids=["first", "repeated"])
def test_any_restore_keeps_a_block_whose_time_stood_still(before):
    mesh = Mesh().up()
    mesh.must("rules add drop 11.0.0.1 for 1h")
    mesh.must("rules add drop 11.0.0.2 for 12s")
    mesh.must("rules backup rules.txt")
    mesh.kill("c-1", wipe=True)
    time.sleep(13)
    mesh.start("c-1")
    mesh.found_again()
    mesh.must(before)
    mesh.must("rules restore rules.txt")
    rules = mesh.must("rules list")
    with excused_if("11.0.0.1" in rules):
        assert "11.0.0.2" in rules
