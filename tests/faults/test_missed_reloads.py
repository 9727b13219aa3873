"""A node that has missed a reload refuses the nodes that are new."""
from rig.client import tally
from rig.mesh import Mesh
from rig.network import drop, link
from rig.shell import require, together, until
from rig.sites import announced

ORIGINS = {"a": ["a1"], "b": ["b1"], "c": ["c1"]}


def lacks(mesh, controller, words):
    return any(words in need for need in mesh.local(controller).get("lacks", []))


def test_new_clients_avoid_a_gateway_that_does_not_know_an_announcing_site():
    mesh = Mesh(ORIGINS, sites={"s1": [link(1, prefer=200)], "s2": [link(2)]})
    links = mesh.sites.pop("s2")
    announced(mesh)
    mesh.kill("b1")
    mesh.sites["s2"] = links
    mesh.init()
    mesh.reload("c-1", "a1", "c1", "s1")
    mesh.start("s2")
    require(until(lambda: 2 in mesh.router.routes(), 90), "the new site does not announce")
    mesh.start("b1")
    require(until(lambda: mesh.local("b1").get("lacks") == [], 90), "the gateway did not return")

    def origins_in_use():
        before = len(mesh.receipts)
        labels = tally(together(lambda _: mesh.ask("/pay", timeout=60), range(40)))
        return labels == {"200": 40} and {receipt.origin for receipt in mesh.receipts[before:] if receipt.path == "/pay"}
    assert until(lambda: lacks(mesh, "c-1", "a session between s2 and the gateway b1"), 60)
    assert until(lambda: origins_in_use() == {"a", "c"}, 60, 1)
    mesh.reload("b1")
    assert until(lambda: origins_in_use() == {"a", "b", "c"}, 60, 1)


def test_a_broken_path_to_a_gateway_is_not_taken_for_a_missed_reload():
    """Only the controller reaches b1, and it reaches s2 only through a relay. So nobody can relay between those two."""
    mesh = announced(Mesh(ORIGINS, sites={"s1": [link(1, prefer=200)], "s2": [link(2)]}))
    mesh.kill("s2")
    require(until(lambda: 2 not in mesh.router.routes(), 60), "the dead site kept its route")
    others = ", ".join(mesh.address[name] for name in ("a1", "c1", "s1", "s2"))
    drop("b1", f"ip saddr {{ {others} }}")
    drop("c-1", f"ip saddr {mesh.address['s2']}")
    mesh.start("s2")
    assert until(lambda: 2 in mesh.router.routes(), 60)
    assert not until(lambda: lacks(mesh, "c-1", "a session between"), 5)


def test_a_site_that_hears_no_controller_cannot_be_drained():
    mesh = announced(Mesh(ORIGINS, sites={"s1": [link(1)], "s2": [link(2)]}))
    others = [*mesh.gateways(), "s1"]
    mesh.controllers.append("c-2")
    mesh.init()
    mesh.reload("c-1", *others)
    mesh.start("c-2")
    require(until(lambda: mesh.local("c-2").get("lacks") == [], 120), "the new controller did not join")
    mesh.controllers.remove("c-1")
    mesh.init()
    mesh.reload("c-2", *others)
    mesh.try_reload("c-1")
    require(until(lambda: mesh.leader() == "c-2" and not lacks(mesh, "c-2", "store"), 90), "the new controller does not lead")
    assert until(lambda: lacks(mesh, "c-2", "a way to s2"), 60)
    for command in ("drain s2", "steering pin withdraw s2"):
        assert until(lambda: "s2 would go on announcing" in mesh.ctl(command).text, 60, 1)
    assert not any(site["drained"] for site in mesh.json("steering")["sites"])
