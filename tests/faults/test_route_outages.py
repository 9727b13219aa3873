"""Faults that leave most clients without a way in while every node runs, and what status makes of them."""
from rig.mesh import Mesh, Service
from rig.network import drop, link, stop_dropping
from rig.shell import background, paced, require, until
from rig.sites import announced, is_served


def first_line(mesh):
    return mesh.must("status").splitlines()[0]


def test_the_only_site_with_ipv6_announces_though_it_has_missed_a_new_service():
    mesh = Mesh(sites={"s1": [link(1)], "s2": [link(2)]}, ipv6=True)
    mesh.router.config = mesh.router.config.replace("ipv6 { import filter { bgp_local_pref = 100; accept; }; export none; };", "", 1)
    announced(mesh).kill("s2")
    require(until(lambda: not mesh.router.routes("master6"), 20), "IPv6 has another route")
    mesh.services.append(Service("refunds", 81))
    mesh.init()
    mesh.reload("c-1", "a1", "s1")
    mesh.start("s2")
    assert until(lambda: is_served(mesh, ipv6=True), 30)
    assert not until(lambda: not mesh.router.routes("master6"), 4)


def test_a_mesh_that_only_peers_can_reach_is_not_calm():
    mesh = announced(Mesh(sites={"s1": [link(1), link(2, relation="peer")]}))
    mesh.router.birdc("disable l1")
    assert until(lambda: "no site announces to a transit" in first_line(mesh), 20)
    assert mesh.ctl("status --wait 2").code == 1
    assert mesh.metrics("c-1")['outage{cause="routes"}'] == 1
    mesh.router.birdc("enable l1")
    assert mesh.ctl("status --wait 60").code == 0


def test_status_is_not_calm_while_the_provider_drops_every_reply():
    mesh = announced(Mesh())
    drop("router", "iifname r1", "forward")
    require(not is_served(mesh), "a reply got through")
    background(paced, 15, 12, lambda n: mesh.ask(key=f"pay-{n}", timeout=3))
    is_noticed = until(lambda: not first_line(mesh).endswith("calm"), 10, 0.5)
    stop_dropping("router")
    assert until(lambda: is_served(mesh), 20)
    assert is_noticed


def test_a_monitor_that_only_connects_leaves_a_quiet_mesh_calm():
    def probe(_):
        mesh.client(tls=None).connect().close()
    mesh = announced(Mesh(services=[Service(port=443, tls="tls")]))
    paced(2, 7, probe)
    line = first_line(mesh)
    assert line.endswith("calm")
    assert mesh.ctl("status --wait 20").code == 0


def test_status_is_not_calm_while_the_backhaul_drops_long_packets():
    def pay(n):
        return mesh.ask(key=f"pay-{n}", body=b"x" * 4000, timeout=3).status
    mesh = announced(Mesh())
    drop("a1", "meta length > 1400")
    require(pay("first") == 0, "a long request got through")
    background(paced, 5, 10, pay)
    is_noticed = until(lambda: not first_line(mesh).endswith("calm"), 10, 0.5)
    stop_dropping("a1")
    assert until(lambda: pay("last") == 200, 20)
    assert is_noticed
