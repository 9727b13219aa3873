"""During an upgrade the lead can pass back to a controller of the last release."""
import pytest

from rig.shell import require, until
from test_rolling_upgrade import NEW, OLD, MixedMesh


@pytest.mark.parametrize("event", ["a_site_restarts", "the_protection_ends"])
def test_a_suspended_block_follows_its_protection_under_a_leader_of_the_last_release(event):
    mesh = MixedMesh()
    mesh.install_program(NEW)
    mesh.up()

    def restart(program, name):
        mesh.install_program(program)
        mesh.upgrade(name, in_place=False)

    def is_right():
        return bool(mesh.router.answers_syn(1, "11.0.5.5")) == (event == "a_site_restarts")
    mesh.must("rules add drop 11.0.5.5")
    mesh.must("rules add --list protected allow 11.0.0.0/16")
    require(until(lambda: mesh.router.answers_syn(1, "11.0.5.5"), 5), "the protection does not work")
    restart(OLD, "c-1")
    restart(OLD, "s1") if event == "a_site_restarts" else mesh.must("rules clear protected")
    mesh.await_service()
    assert until(is_right, 3)
    for name in ("c-1", "s1"):
        restart(NEW, name)
    mesh.await_service()
    assert is_right()
