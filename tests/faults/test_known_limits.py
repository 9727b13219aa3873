"""Sites at an exchange, behind a bridge, cut off, flapping, or on a link that loses nearly all."""
import socket
import time

import pytest

from rig.client import tally
from rig.mesh import Mesh
from rig.network import drop, link, mac, stop_dropping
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


@pytest.mark.open_bug("an operator's commands are obeyed whatever they cost")
def test_pins_stay_under_the_flap_limit():
    mesh = Mesh(sites={"s1": [link(1)], "s2": [link(2)]}).up()
    require(until(lambda: len(mesh.router.routes()) == 2, 30), "a route is missing")
    for lever in ["withdraw", "announce"] * 3:
        mesh.ctl(f"steering pin {lever} s1")
        time.sleep(3.5)
    assert mesh.json("steering")["sites"][0]["links"][0]["junos_flap_penalty"] < 3000


@pytest.mark.open_bug("beneath a bridge Linux merges segments, and the filter passes none over 1,500 bytes")
def test_a_filter_on_a_bridge_drops_no_part_of_an_upload():
    mesh = Mesh(sites={"s1": [link(1, interface="br1")]})
    sh("""ip link add br1 address 02:00:00:00:02:01 type bridge; ip address flush dev up1; ip link set up1 master br1
          ip address add 198.18.1.2/24 dev br1; ip link set br1 up; ethtool -K up1 gro on
          echo 1000000 > /sys/class/net/up1/gro_flush_timeout""", "s1")
    mesh.up()
    mesh.ask(body=bytes(200000), timeout=5)
    assert not any(count for name, count in mesh.metrics("s1").items() if "oversized" in name)


@pytest.mark.open_bug("a site that has withdrawn carries its connections on, since survival comes first")
def test_a_cut_off_site_stops_the_open_connection_of_a_newly_blocked_client():
    mesh = Mesh({"a": ["a1"], "b": ["b1"], "c": ["c1"]}, sites={"s1": [link(1)], "s2": [link(2)]}).up()
    mesh.router.force_route(1)
    client = mesh.client_of("a1")
    sh("ip link add island up type bridge; ip link set to-s1 master island; ip link set to-a1 master island")
    mesh.must(f"rules add drop {client.source}/32 --force")
    time.sleep(4)
    assert client.ask(timeout=3).label == "timeout"


@pytest.mark.open_bug("a request that stands still for 20 s is reset")
def test_connections_survive_a_move_to_a_link_that_loses_nearly_all_long_packets():
    mesh = Mesh(sites={"s1": [link(1)], "s2": [link(2)]}).up()
    mesh.router.force_route(1)
    clients = [mesh.client() for _ in range(40)]
    require(tally(client.ask() for client in clients) == {"200": 40}, "the clients are not served")
    drop("router", "oifname r2 ip length 1001-1500 numgen random mod 100 < 99", "forward")
    mesh.router.force_route(2)
    background(lambda: (time.sleep(23), stop_dropping("router")))
    assert tally(together(lambda client: client.ask(body=b"x" * 4200, timeout=80), clients)).get("200", 0) >= 38
