"""The controllers reboot into this release one at a time, so their store never stops."""
import pytest
from test_missed_terms import await_keys
from test_old_disks import cut_power
from test_rolling_upgrade import NEW, MixedMesh

from rig.client import tally
from rig.network import link
from rig.shell import require, sh, until


@pytest.mark.parametrize("site", ["up", "down"])
def test_one_of_two_origins_takes_keys_through_an_upgrade_of_the_controllers(site):
    mesh = MixedMesh({"a": ["a1"], "b": ["b1"]}, controllers=3, sites={"s1": [link(1)], "s2": [link(2)]}).up()

    def takes_keys(prefix):
        return set(tally(mesh.pay((f"{prefix}-{n}" for n in range(24)), timeout=5))) <= {"200", "200 replay"}

    def reboot(name):
        mesh.stop(name)
        sh(f"rm -rf /run/{name}/*")
        mesh.start(name)
    cut_power(mesh, "b1", *["s2"] * (site == "down"))
    await_keys(mesh, "without-b1")
    mesh.install_program(NEW)
    leader = mesh.leader()
    for name in sorted(set(mesh.controllers) - {leader}):
        reboot(name)
        require(until(lambda: mesh.local(name).get("lacks") == [] and takes_keys(name), 40), f"{name} did not get ready")
    reboot(leader)
    assert until(lambda: takes_keys("new"), 20)
