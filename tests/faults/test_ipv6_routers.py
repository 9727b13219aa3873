"""IPv6 between a site and its routers: real FRR, a flood at the host, and a mesh that gains the family while it runs."""
import os
import signal
import socket
import struct
import time
from pathlib import Path

import pytest

from rig.mesh import Mesh, Service
from rig.network import SERVICE, SERVICE_IPV6, cut, link, mac
from rig.shell import background, inside, now, require, run, sh, spawn, until

FRR = """router bgp 64600
 bgp router-id 198.18.0.1
 no bgp ebgp-requires-policy
 neighbor 198.18.1.2 remote-as 64512
 neighbor 2001:db8:1::2 remote-as 64512
 neighbor 198.18.2.2 remote-as 64512
 address-family ipv4 unicast
  no neighbor 2001:db8:1::2 activate
 address-family ipv6 unicast
  neighbor 2001:db8:1::2 activate
  neighbor 2001:db8:1::2 weight 100
  neighbor 198.18.2.2 activate
"""


def start_frr():
    os.mkdir("/run/frr", 0o777)
    os.chmod("/run/frr", 0o777)
    Path("bgpd.conf").write_text(FRR)
    places = "-P 0 -z /run/frr/zserv.api --vty_socket /run/frr"
    spawn("zebra", f"/usr/lib/frr/zebra {places} -f /dev/null -i /run/frr/zebra.pid", "router")
    require(until(lambda: os.path.exists("/run/frr/zserv.api"), 30), "zebra did not start")
    spawn("bgpd", f"/usr/lib/frr/bgpd {places} -f $PWD/bgpd.conf -i /run/frr/bgpd.pid", "router")


def way_to_service():
    return run(f"ip -6 route get {SERVICE_IPV6}", "router").text


def watch(device):
    """Returns the growing list of the IPv6 frames on one of the router's devices."""
    with inside("router"):
        wire = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
    wire.bind((device, 0x86dd))
    frames = []

    def read():
        while True:
            frames.append(wire.recv(2000))
    background(read)
    return frames


def test_curl_over_ipv6_survives_a_sites_death_behind_frr():
    # s1 has a session for each family, and s2 one for both.
    two_sessions = {"address": ["198.18.1.1", "2001:db8:1::1"], "local_address": ["198.18.1.2", "2001:db8:1::2"]}
    mesh = Mesh(sites={"s1": [link(1, asn=64600, hold_time_s=3, **two_sessions)], "s2": [link(2, asn=64600)]},
                services=[Service(port=443, tls="tls")], ipv6=True)
    mesh.router.start = start_frr
    mesh.up()
    show = f"vtysh --vty_socket /run/frr -d bgpd -c 'show bgp ipv6 unicast {SERVICE_IPV6}'"
    require(until(lambda: "2 available" in run(show).text and "dev r1" in way_to_service(), 60), run(show).text)
    frames = [watch("r1"), watch("r2")]

    # One connection: a slow download through the death, and then a payment.
    each = f"-6 --insecure --silent --show-error --fail --max-time 90 --write-out '%{{http_code}} %{{num_connects}}\\n' https://[{SERVICE_IPV6}]"
    curl = spawn("curl", f"curl --limit-rate 2M --output download {each}/pay?size=20000000 "
                         f"--next --output receipt --header 'Idempotency-Key: pay' --data amount=500 {each}/pay", "client")
    require(until(lambda: os.path.exists("download") and os.path.getsize("download") > 1e6, 30), "the download did not begin")
    # As a machine dies: it sends nothing more, and its link stays up.
    sh("tc qdisc add dev up1 root pfifo limit 0", "s1")
    cut("s1")
    mesh.signal_all("s1", signal.SIGKILL)
    require(curl.poll() is None, "the download ended too soon")

    assert curl.wait(100) == 0, Path("curl.log").read_text()
    assert Path("curl.log").read_text().split() == ["200", "1", "200", "0"]
    assert os.path.getsize("download") > 20000000 and mesh.runs("pay") == 1
    assert "dev r2" in way_to_service()
    # Besides the service, only the links' own ends speak.
    for n, seen in enumerate(frames, 1):
        sources = {socket.inet_ntop(socket.AF_INET6, frame[22:38]) for frame in list(seen)}
        assert {one for one in sources - {"::", f"2001:db8:{n}::2"} if not one.startswith("fe80:")} == {SERVICE_IPV6}


@pytest.mark.parametrize("ends", ["198.18.2.", "2001:db8:2::"], ids=["ipv4_session", "ipv6_session"])
def test_a_site_that_has_seen_no_client_can_answer_for_a_dead_one(ends):
    mesh = Mesh(sites={"s1": [link(1, prefer=200)], "s2": [link(2, address=ends + "1", local_address=ends + "2")]}, ipv6=True)
    if ":" in ends:  # and the mesh has no IPv4 at all
        mesh.edit = lambda text: text.replace('"203.0.113.0/24", ', "").replace(f'"{SERVICE}", ', "")
    mesh.init()
    mesh.router.start()
    mesh.start(*mesh.nodes())
    require(until(lambda: len(mesh.router.routes("master6")) == 2, 60), "IPv6 is not announced")
    mesh.router.force_route(1)  # so nothing that the client sends reaches s2
    client = mesh.client(ipv6=True)
    require(until(lambda: client.ask(timeout=2).status == 200, 20), "IPv6 is not served")
    background(lambda: (time.sleep(1), mesh.kill("s1")))
    assert client.ask("/pay?delay=6", timeout=30).label == "200"


def test_a_running_mesh_gains_ipv6_and_its_stored_rules_apply():
    mesh = Mesh(ipv6=True)
    mesh.router.ipv6 = False
    mesh.up()
    mesh.must("rules add drop 3fff:bad::/32")
    old = mesh.client(ipv6=False)
    require(old.ask().status == 200, "the first request failed")
    sock = old.sock

    mesh.router.ipv6 = True
    mesh.init()
    mesh.reload()
    banned = []

    def is_served():
        banned.append(mesh.client("3fff:bad::1").ask_once(timeout=0.5).status)
        return mesh.client(ipv6=True).ask_once(timeout=1).status == 200
    assert until(is_served, 90)
    assert is_served() and 200 not in banned
    assert mesh.ctl("status --wait 60").code == 0
    assert old.ask(timeout=30).status == 200 and old.sock is sock


def test_neighbour_discovery_outlasts_a_flood_at_the_host():
    mesh = Mesh(ipv6=True).up()
    require(until(lambda: mesh.client(ipv6=True).ask_once(timeout=2).status == 200, 20), "IPv6 is not served")
    host, end = socket.inet_pton(socket.AF_INET6, "2001:db8:1::2"), now() + 60

    def flood():
        """Solicitations that bear the router's network, but whose hop limit shows that they come from afar."""
        with inside("router"), socket.socket(socket.AF_PACKET, socket.SOCK_RAW) as wire:
            wire.bind(("r1", 0))
            header = struct.pack("!IHBB", 6 << 28, 24, 58, 60) + socket.inet_pton(socket.AF_INET6, "2001:db8:1::bad") + host
            frame = mac(2, 1) + mac(1, 1) + b"\x86\xdd" + header + b"\x87" + bytes(7) + host
            while now() < end:
                wire.send(frame)
    background(flood)
    require(until(lambda: mesh.local("s1")["filter"]["packets"].get("host_limit"), 30), "the flood is under the limit")
    for _ in range(5):
        sh("ip -6 neighbour flush dev r1", "router")
        assert mesh.client(ipv6=True).ask_once(timeout=5).status == 200
