"""A site or a neighbour that is renamed keeps its own drain or pin, and takes none from its name's last bearer."""
import pytest

from rig.shell import require, sh, until
from rig.sites import MachineMesh, announced, edge, is_served


def command(mesh, words):
    require(until(lambda: mesh.ctl(words).code == 0, 30), f"{words} was refused")


@pytest.mark.parametrize("is_removed_first", [True, False], ids=["two_edits", "one_edit"])
def test_a_site_that_takes_the_name_of_the_one_that_it_replaced_keeps_its_route(is_removed_first):
    mesh = announced(MachineMesh({"ams": ["old"], "ams-new": ["new"]}, sites={"old": [edge(1)], "new": [edge(2)]}))
    command(mesh, "drain ams")
    mesh.stop("old")
    del mesh.sites["old"], mesh.groups["ams"]
    if is_removed_first:
        mesh.init()
        mesh.reload()
    mesh.groups = {"ams": ["new"]}
    mesh.init()
    mesh.reload()
    assert not until(lambda: 2 not in mesh.router.routes(), 6)
    assert is_served(mesh)
    command(mesh, "drain ams --force")
    assert until(lambda: not mesh.router.routes(), 15)


def test_a_neighbour_that_takes_the_name_of_the_one_that_it_replaced_keeps_its_route():
    mesh = announced(MachineMesh({}, sites={"s1": [edge(1), edge(2, name="edge-new", asn=64602)]}))
    command(mesh, "steering pin withdraw s1/edge")
    require(until(lambda: 1 not in mesh.router.routes(), 15), "the link is still announced")
    mesh.sites["s1"] = [edge(2, asn=64602)]
    mesh.init()
    mesh.reload("c-1", "a1")
    assert not until(lambda: 2 not in mesh.router.routes(), 4)
    mesh.reload("s1")
    # BIRD starts a renamed session anew.
    assert until(lambda: mesh.log("s1").count("session with edge is up") > 1 and list(mesh.router.routes()) == [2], 30)
    assert not until(lambda: 2 not in mesh.router.routes(), 4)
    assert is_served(mesh)
    command(mesh, "steering pin withdraw s1/edge --force")
    assert until(lambda: not mesh.router.routes(), 15)


def test_a_drained_machine_stays_drained_under_a_new_name():
    mesh = announced(MachineMesh({"mad": ["m1", "m2"]}, sites={"m1": [edge(1)], "m2": [edge(2)]}))
    command(mesh, "drain m2")
    mesh.stop("m2")
    text = mesh.describe().replace('name = "m2"', 'name = "mad-2"')
    mesh.describe = lambda: text
    mesh.init()
    mesh.reload("c-1", "a1", "m1")
    sh("cp -r profiles/mad-2/* etc-m2/")
    mesh.start("m2")
    mesh.await_ready()
    is_announced = until(lambda: 2 in mesh.router.routes(), 5)
    assert is_served(mesh)
    assert not is_announced
    command(mesh, "drain mad-2")
    assert until(lambda: list(mesh.router.routes()) == [1], 15)
