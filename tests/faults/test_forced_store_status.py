"""Status says what a forced store waits for."""
from rig.mesh import Mesh
from rig.shell import require, until


def test_status_does_not_ask_for_half_of_the_gateways_when_most_are_up():
    mesh = Mesh({"a": ["a1"], "b": ["b1"], "c": ["c1"]}, controllers=3).up()
    mesh.kill(*mesh.nodes())
    mesh.start("a1", "b1", "s1")
    mesh.start("c-3", words="--force-store")
    require(until(lambda: mesh.ctl("rules list").code == 0, 40), "no controller leads")
    until(mesh.router.routes, 10)
    status = mesh.must("status")
    assert "half of the gateways" not in status
    mesh.must("rules resume")
    assert until(mesh.router.routes, 30)
