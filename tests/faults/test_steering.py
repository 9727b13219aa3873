"""Floods are seen and moved, and drains and pins hold, through changes of the mesh."""
import time

import pytest

from rig.mesh import Mesh
from rig.network import link
from rig.shell import require, until


def announced(mesh):
    mesh.up()
    require(until(lambda: len(mesh.router.routes()) == sum(map(len, mesh.sites.values())), 30), "a route is missing")
    return mesh


def penalties(mesh):
    return {one["junos_flap_penalty"] for site in mesh.json("steering")["sites"] for one in site["links"]}


def test_a_flood_of_small_frames_is_seen_as_an_overload():
    mesh = Mesh(sites={"s1": [link(1, capacity_gbps=0.002, prefer=200), link(4, relation="peer", prefer=50)], "s2": [link(2)]})
    mesh.router.narrow(1, 2)
    announced(mesh)
    mesh.router.force_route(1)
    mesh.router.flood(60, 6, 20)
    assert until(lambda: mesh.json("steering")["phase"] == "attack", 18)


def test_restarts_and_a_new_link_earn_no_flap_penalty():
    mesh = Mesh(sites={"s1": [link(1)], "s2": [link(2)]})
    mesh.router.add_link("s1", link(3))
    announced(mesh)
    mesh.must("steering mode frozen")
    time.sleep(2)
    for _ in range(2):
        mesh.must("restart s1")
        time.sleep(2)
    assert penalties(mesh) == {0}
    mesh.sites["s1"].append(link(3))
    mesh.init()
    mesh.reload("c-1")
    time.sleep(3)
    mesh.reload("s1")
    require(until(lambda: 3 in mesh.router.routes(), 20), "the new link has no route")
    time.sleep(3)
    assert penalties(mesh) == {0}


@pytest.mark.parametrize("first", ["c-1", "s1"])
def test_a_drained_site_stays_silent_while_its_neighbours_change(first):
    mesh = announced(Mesh(sites={"s1": [link(1), link(2)], "s2": [link(3)]}))
    require(until(lambda: mesh.ctl("drain s1").code == 0, 20), "the drain was refused")
    require(until(lambda: list(mesh.router.routes()) == [3], 10), "the site did not withdraw")
    mesh.sites["s1"][0]["name"] = "renamed"
    mesh.init()
    mesh.reload(first)
    assert not until(lambda: list(mesh.router.routes()) != [3], 7)


def test_an_undrain_brings_back_a_link_that_the_leader_does_not_know_yet():
    mesh = announced(Mesh(sites={"s1": [link(1), link(2)], "s2": [link(3)]}))
    require(until(lambda: mesh.ctl("drain s1").code == 0, 20), "the drain was refused")
    require(until(lambda: list(mesh.router.routes()) == [3], 10), "the site did not withdraw")
    mesh.sites["s1"][0]["name"] = "renamed"
    mesh.init()
    mesh.reload("s1")
    mesh.must("undrain s1")
    assert until(lambda: 1 in mesh.router.routes(), 15)


def test_a_pinned_link_keeps_its_lever_when_the_leader_no_longer_knows_it():
    mesh = announced(Mesh(sites={"s1": [link(1), link(2)], "s2": [link(3)]}))
    require(until(lambda: mesh.ctl("steering pin withdraw s1/t1").code == 0, 20), "the pin was refused")
    require(until(lambda: 1 not in mesh.router.routes(), 10), "the pin did not apply")
    del mesh.sites["s1"][0]
    mesh.init()
    mesh.reload("c-1")
    assert not until(lambda: 1 in mesh.router.routes(), 5)
