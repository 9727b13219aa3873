"""Removing a ban ends it, whatever other lists say of that address."""
from test_lifted_bans import earn_ban

from rig.mesh import Mesh
from rig.shell import require, until

FLOODER = "100.64.9.9"


def test_a_ban_that_is_removed_ends_although_its_address_was_allowed_first():
    mesh = Mesh(cap=20).up()
    earn_ban(mesh, FLOODER)
    require(until(lambda: mesh.ask().status == 200, 30, 1), "others are refused too")
    mesh.must(f"rules add allow {FLOODER}")
    mesh.must(f"rules remove --list abusers {FLOODER}")
    until(lambda: mesh.client(FLOODER).ask_once().status == 200, 15, 1)
    answer = mesh.client(FLOODER).ask_once()
    assert answer.label == "200"
