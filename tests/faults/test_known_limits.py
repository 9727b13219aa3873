"""Sites at an exchange, behind a bridge, cut off, flapping, or on a link that loses nearly all."""
import socket
import time

import pytest

from rig.client import tally
from rig.mesh import Mesh
from rig.network import drop, link, mac, stop_dropping
from rig.open_bug import excused_if
from rig.shell import background, inside, paced, require, sh, together, until


def test_members_load_counts_for_the_route_server_that_has_the_prefixes():
    mesh = Mesh(sites={"s1": [link(1, route_server=True), link(2)]})
    mesh.sites["s1"].insert(0, link(1, name="absent", address="198.18.1.3", route_server=True))
    mesh.up()
    with inside("router"):
        wire = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
    wire.bind(("r1", 0))
    background(paced, 200, 20, lambda n: wire.send(mac(2, 1) + mac(9, 9) + b"\x08\0" + bytes(1400)))

    def loaded():
        return [one["neighbour"] for one in mesh.local("s1")["steering"]["links"] if one["offered_gbps"] > 0.0005]
    assert until(lambda: loaded() == ["t1"], 15)


def test_pins_stay_under_the_flap_limit():
    mesh = Mesh(sites={"s1": [link(1)], "s2": [link(2)]}).up()
    require(until(lambda: len(mesh.router.routes()) == 2, 30), "a route is missing")
    for lever in ["withdraw", "announce"] * 3:
        mesh.ctl(f"steering pin {lever} s1")
        time.sleep(3.5)
    assert mesh.json("steering")["sites"][0]["links"][0]["junos_flap_penalty"] < 3000


def test_a_pin_that_would_be_damped_is_refused_and_leaves_other_ways():
    """A graceful withdrawal costs 1,500 points of 2,000."""
    mesh = Mesh(sites={"s1": [link(1, graceful_shutdown_s=1)], "s2": [link(2)]}).up()
    require(until(lambda: len(mesh.router.routes()) == 2 and mesh.ctl("steering freeze").code == 0, 30), "a route is missing")
    require(until(lambda: all(site["links"][0]["up"] for site in mesh.json("steering")["sites"]), 10), "a link is down")
    time.sleep(1.5)  # the leader books links at its next tick
    mesh.must("steering pin prepend-1 s1")
    mesh.must("steering unpin s1")
    refusal = mesh.ctl("steering pin withdraw s1")
    assert refusal.code != 0 and "s1/t1" in refusal.text and "damp" in refusal.text
    assert "no route" in mesh.ctl("steering pin withdraw s1 s2").text
    assert not any(site["links"][0]["pinned"] for site in mesh.json("steering")["sites"])
    for leave, come_back in [("steering pin withdraw s1 --force", "steering unpin s1"), ("drain s1", "undrain s1")]:
        mesh.must(leave)
        assert until(lambda: mesh.router.routes() == {2: 0}, 10)
        mesh.must(come_back)
        assert until(lambda: mesh.router.routes() == {1: 0, 2: 0}, 10)


def site_on_a_bridge():
    mesh = Mesh(sites={"s1": [link(1, interface="br1")]})
    sh("""ip link add br1 address 02:00:00:00:02:01 type bridge; ip address flush dev up1; ip link set up1 master br1
          ip address add 198.18.1.2/24 dev br1; ip link set br1 up; ethtool -K up1 gro on
          echo 1000000 > /sys/class/net/up1/gro_flush_timeout""", "s1")
    return mesh.up()


def test_a_filter_on_a_bridge_drops_no_part_of_an_upload():
    mesh = site_on_a_bridge()
    mesh.ask(body=bytes(200000), timeout=5)
    assert not any(count for name, count in mesh.metrics("s1").items() if "oversized" in name)


def test_gro_that_is_turned_on_again_beneath_a_bridge_is_turned_off():
    mesh = site_on_a_bridge()
    sh("ethtool -K up1 gro on; ethtool -K back gro on", "s1")
    assert until(lambda: "generic-receive-offload: off" in sh("ethtool -k up1", "s1"), 25)
    assert mesh.ask(body=bytes(200000)).status == 200
    assert "generic-receive-offload: on" in sh("ethtool -k back", "s1")


def client_of_a_site_that_is_cut_off_with_its_gateway():
    mesh = Mesh({"a": ["a1"], "b": ["b1"], "c": ["c1"]}, sites={"s1": [link(1)], "s2": [link(2)]}).up()
    mesh.router.force_route(1)
    client = mesh.client_of("a1")
    sh("ip link add island up type bridge; for host in s1 a1 app-a; do ip link set to-$host master island; done")
    return mesh, client


@pytest.mark.open_bug("the site cannot tell this from the next test, and survival comes first")
def test_a_cut_off_site_stops_the_open_connection_of_a_newly_blocked_client():
    mesh, client = client_of_a_site_that_is_cut_off_with_its_gateway()
    mesh.must(f"rules add drop {client.source}/32 --force")
    time.sleep(4)
    with excused_if(len(mesh.router.routes()) == 1):  # the site no longer announces
        assert client.ask(timeout=3).label == "timeout"


def test_a_cut_off_site_withdraws_and_carries_the_open_connection_of_a_client_that_is_not_blocked():
    mesh, client = client_of_a_site_that_is_cut_off_with_its_gateway()
    mesh.must("rules add drop 100.65.0.9/32 --force")
    assert until(lambda: 1 not in mesh.router.routes(), 4)
    assert client.ask().label == "200"


def test_connections_survive_a_move_to_a_link_that_loses_nearly_all_long_packets():
    mesh = Mesh(sites={"s1": [link(1)], "s2": [link(2)]}).up()
    mesh.router.force_route(1)
    clients = [mesh.client() for _ in range(40)]
    require(tally(client.ask() for client in clients) == {"200": 40}, "the clients are not served")
    drop("router", "oifname r2 ip length 1001-1500 numgen random mod 100 < 99", "forward")
    mesh.router.force_route(2)
    background(lambda: (time.sleep(23), stop_dropping("router")))
    assert tally(together(lambda client: client.ask(body=b"x" * 4200, timeout=80), clients)).get("200", 0) >= 38


@pytest.mark.open_bug("a member's frame does not show which route server told it the way")
def test_members_load_counts_for_the_route_server_that_they_follow():
    mesh = Mesh(sites={"s1": [link(1, route_server=True)]})
    other = link(1, name="other", address="198.18.1.3", local_address="198.18.1.4", route_server=True)
    sh("ip address add 198.18.1.3/24 dev r1", "router")
    sh("ip address add 198.18.1.4/24 dev up1", "s1")
    mesh.router.config += """protocol bgp l9 { local 198.18.1.3 as 64601; neighbor 198.18.1.4 as 64512;
        connect delay time 1; connect retry time 1; ipv4 { import all; export none; }; }\n"""
    mesh.sites["s1"].append(other)
    mesh.up()
    require(until(lambda: len(mesh.router.routes()) == 2, 30), "a route is missing")
    with inside("router"):
        wire = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
    wire.bind(("r1", 0))
    background(paced, 200, 20, lambda n: wire.send(mac(2, 1) + mac(9, n % 2) + b"\x08\0" + bytes(1400)))  # one member for each

    def loaded():
        return [one for one in mesh.local("s1")["steering"]["links"] if one["offered_gbps"] > 0.0005]
    require(until(loaded, 15), "no load is seen")
    with excused_if(until(lambda: 0.0017 < sum(one["offered_gbps"] for one in loaded()) < 0.003, 5)):  # all 2.3 Mbit/s count once
        assert until(lambda: len(loaded()) == 2, 2)
