"""A store that the last release founded again is upgraded while an origin is down."""
import pytest
from test_missed_terms import await_keys
from test_old_disks import cut_power, says
from test_rolling_upgrade import NEW, MixedMesh

from rig.shell import require, until


@pytest.mark.parametrize("store", ["first", "refounded"])
def test_one_of_two_origins_takes_keys_after_an_upgrade_but_awaits_the_other_after_a_reboot(store):
    mesh = MixedMesh({"a": ["a1"], "b": ["b1"]}).up()
    if store == "refounded":
        mesh.kill("c-1", wipe=True)
        mesh.start("c-1")
        mesh.found_again()
        require(until(lambda: mesh.ctl("rules resume").code == 0, 40), "the store did not resume")
        mesh.await_service()
    cut_power(mesh, "b1")
    await_keys(mesh, "without-b1")
    mesh.install_program(NEW)
    mesh.restart("c-1")
    assert until(lambda: mesh.ask(key="restarted", timeout=3).status == 200, 35)
    require(until(lambda: mesh.ctl("ledger status").code == 0, 60), "no controller leads")
    cut_power(mesh, "c-1")
    mesh.start("c-1")
    assert says(mesh, "force-change --without b1")
    mesh.start("b1")
    assert until(lambda: mesh.ask(key="rebooted", timeout=3).status == 200, 60)
