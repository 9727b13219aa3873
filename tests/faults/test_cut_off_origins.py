"""An origin loses its links to the other origins and the controllers, while the sites still reach it."""
import time

import pytest

from rig.client import tally
from rig.mesh import Mesh
from rig.network import drop, link
from rig.shell import require, together, until


def test_a_pooled_client_can_pay_while_its_origin_is_cut_off():
    mesh = Mesh({"a": ["a1"], "b": ["b1"], "c": ["c1"]}).up()
    client = mesh.client_of("a1")
    for name in ["b1", "c1", "c-1"]:
        drop("a1", f"ip saddr {mesh.address[name]}")
        drop("a1", f"ip daddr {mesh.address[name]}", "output")
    time.sleep(6)
    require(all(mesh.ask(key=f"new-{n}").status == 200 for n in range(20)), "new connections cannot pay either")
    labels = []

    def pays():
        labels.append(client.ask(key="pay").label)
        return labels[-1] == "200"
    until(pays, 30, 1)
    assert labels[-1] == "200" and len(labels) <= 2, labels


@pytest.mark.parametrize("region", [pytest.param("a1 s1 c-1", id="with_controller"), pytest.param("a1 s1", id="without")])
def test_a_cut_off_regions_clients_pay_through_another_site(region):
    mesh = Mesh({"a": ["a1"], "b": ["b1"], "c": ["c1"]}, sites={"s1": [link(1, prefer=300)], "s2": [link(2, prefer=200)]}).up()
    rest = ", ".join(mesh.address[name] for name in mesh.nodes() if name not in region.split())
    for name in region.split():
        drop(name, f"ip saddr {{ {rest} }}")
        drop(name, f"ip daddr {{ {rest} }}", "output")
    for name in set(mesh.nodes()) - set(region.split()):
        drop(name, f"ip saddr {mesh.address['s1']}")
    time.sleep(40)
    labels = tally(mesh.ask(key=f"pay-{n}") for n in range(10))
    mesh.kill("s1")
    require(until(lambda: mesh.ask(key="elsewhere", timeout=2).status == 200, 30), "the other site cannot serve either")
    assert labels == {"200": 10}


def test_a_region_that_is_cut_off_with_the_controller_resets_no_client_of_the_others():
    mesh = Mesh({"a": ["a1"], "b": ["b1"], "c": ["c1"]}, sites={"s1": [link(1, prefer=300)], "s2": [link(2, prefer=200)]}).up()
    require(until(lambda: sorted(mesh.router.routes()) == [1, 2], 60), "a site does not announce")
    clients = [mesh.client_of(gateway) for gateway in ("b1", "c1") * 5]
    rest = ", ".join(mesh.address[name] for name in ("b1", "c1", "s2"))
    for name in ("a1", "s1", "c-1"):
        drop(name, f"ip saddr {{ {rest} }}")
        drop(name, f"ip daddr {{ {rest} }}", "output")
    assert until(lambda: list(mesh.router.routes()) == [2], 60)
    assert tally(together(lambda client: client.ask_past_refusals(timeout=60), clients)) == {"200": 10}
