"""A service that gets a new name keeps its connections and its limits."""
import dataclasses
import time

import pytest
from test_lagging_clients import answer_to, serve_link
from test_service_limits import arrivals, open_links

from rig.links import start_with_links
from rig.mesh import Mesh
from rig.shell import background, require, together, until


@pytest.mark.parametrize("name, how", [("link", "reload"), ("wire", "reload"), ("wire", "restart")])
def test_passthrough_links_outlast_a_new_name(name, how):
    mesh = start_with_links(serve_link)
    links = open_links(mesh, 6)
    require(len(links) == 6, "the links did not open")
    mesh.services[1].name = name
    mesh.init()
    mesh.reload("c-1", "s1")
    mesh.install("a1")
    mesh.reload("a1") if how == "reload" else mesh.must("restart a1")
    time.sleep(4)
    working = sum(answer_to(sock, b"hello") == b"hello" for sock in links)
    assert working == 6 and len(open_links(mesh, 6)) == 6


@pytest.mark.parametrize("name", ["payments", "charges"])
def test_max_in_flight_holds_through_a_new_name(name):
    mesh = Mesh(extra="[gateway.service.payments]\nmax_in_flight = 8\n").up()
    for _ in range(8):
        background(lambda: mesh.ask("/slow?delay=60", timeout=70))
    require(until(lambda: len(arrivals(mesh, "/slow")) == 8, 10), "the places were not taken")
    if name != "payments":
        mesh.services[0].name, mesh.extra = name, mesh.extra.replace("payments", name) + 'former_name = "payments"\n'
    mesh.init()
    mesh.reload()
    time.sleep(3)
    together(lambda _: mesh.ask("/slow?delay=60", timeout=3), range(12))
    in_flight = len(arrivals(mesh, "/slow"))
    assert in_flight == 8


def test_a_new_service_under_a_former_name_has_places_of_its_own():
    """The renamed one needs no `former_name`."""
    mesh = start_with_links(serve_link, extra="[gateway.service.link]\nmax_connections = 4\n")
    links = open_links(mesh, 4)
    require(len(links) == 4, "the links did not open")

    def reload():
        mesh.init()
        mesh.reload()
        time.sleep(3)
    renamed, limit = mesh.services[1], mesh.extra
    renamed.name, mesh.extra = "wire", limit.replace("link", "wire")
    reload()
    assert not open_links(mesh, 2)
    mesh.services.insert(1, dataclasses.replace(renamed, name="link", port=7002))
    mesh.extra += limit
    reload()
    assert len(open_links(mesh, 6)) == 4
