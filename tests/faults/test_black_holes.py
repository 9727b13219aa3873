"""A link is announced only while it has its filter and a daemon that can serve, and nobody is told otherwise."""
import contextlib
import fcntl
import os
import signal
import termios
import time
from pathlib import Path

import pytest

from rig.client import tally
from rig.mesh import Mesh
from rig.network import cut, drop, link, stop_dropping
from rig.open_bug import excused_if
from rig.packaged import PackagedMesh
from rig.shell import background, paced, require, run, sh, together, until


def two_sites(**settings):
    return Mesh(sites={"s1": [link(1, prefer=200)], "s2": [link(2)]}, **settings)


def announced(mesh):
    mesh.up()
    require(until(lambda: len(mesh.router.routes()) == sum(map(len, mesh.sites.values())), 30), "a route is missing")
    return mesh


def pids_of(mesh, name, word):
    return [pid for pid in mesh.pids(name) if word in Path(f"/proc/{pid}/cmdline").read_text()]


def is_served(mesh):
    return mesh.ask(timeout=1).status == 200


def test_a_reload_with_a_misspelt_interface_changes_nothing():
    mesh = Mesh()
    new = link(3, prefer=200)
    mesh.router.add_link("s1", new)
    announced(mesh)
    config = mesh.local("s1")["config"]
    mesh.sites["s1"].append(new | {"interface": "upp3"})
    mesh.init()
    code, text = mesh.try_reload("s1")
    assert code != 0 and "upp3" in text
    assert not until(lambda: 3 in mesh.router.routes(), 6)
    assert mesh.local("s1")["config"] == config and is_served(mesh)


def test_a_reload_that_names_another_links_interface_changes_nothing():
    mesh = Mesh()
    mesh.router.add_link("s1", link(3))
    announced(mesh)
    mesh.sites["s1"][0]["interface"] = "up3"
    mesh.init()
    code, text = mesh.try_reload("s1")
    assert code != 0 and "is on up1" in text
    assert is_served(mesh)


def test_a_site_whose_file_names_another_links_interface_neither_restarts_nor_starts():
    mesh = Mesh()
    mesh.router.add_link("s1", link(3))
    announced(mesh)
    mesh.sites["s1"][0]["interface"] = "up3"
    mesh.init()
    mesh.install("s1")
    assert mesh.ctl("restart s1").code != 0 and is_served(mesh)
    mesh.kill("s1")
    mesh.start("s1")
    assert until(lambda: mesh.processes["s1"].poll() == 2, 15)
    assert "is on up1" in mesh.log("s1")


def test_a_restart_takes_the_filter_off_a_link_that_the_new_profile_lacks():
    mesh = Mesh(sites={"s1": [link(1), link(2)]}).up()
    mesh.sites["s1"].pop(0)
    mesh.init()
    mesh.install("s1")
    mesh.must("restart s1")
    assert "xdp" not in sh("ip link show up1", "s1")
    assert until(lambda: is_served(mesh), 20)


def test_a_start_after_a_crash_takes_the_filter_off_a_link_that_the_new_profile_lacks():
    mesh = Mesh(sites={"s1": [link(1), link(2)]}).up()
    mesh.kill("s1")
    require("xdp" in sh("ip link show up1", "s1"), "the crash left no filter")
    mesh.sites["s1"].pop(0)
    mesh.init()
    mesh.install("s1")
    mesh.start("s1")
    assert until(lambda: "xdp" not in sh("ip link show up1", "s1"), 20)
    assert until(lambda: is_served(mesh), 20)


def test_a_drain_straight_after_the_other_sites_sigterm_is_refused():
    mesh = announced(two_sites())
    time.sleep(2)
    mesh.processes["s1"].terminate()
    require(until(lambda: 1 not in mesh.router.routes(), 10, 0.01), "the site did not withdraw")
    code, text = mesh.ctl("drain s2")
    assert code != 0, text


def test_a_drain_beside_a_stopping_site_is_refused():
    mesh = announced(two_sites())
    mesh.router.force_route(1)
    background(paced, 5, 20, lambda n: mesh.ask(timeout=1))
    time.sleep(2)
    mesh.processes["s1"].terminate()
    require(until(lambda: 1 not in mesh.router.routes(), 10), "the site did not withdraw")
    time.sleep(3)
    require(mesh.processes["s1"].poll() is None, "the site has gone already")
    code, text = mesh.ctl("drain s2")
    assert code != 0, text


def test_an_unreadable_password_costs_only_its_own_session():
    Path("password").write_text("sesame\n")
    mesh = announced(Mesh(sites={"s1": [link(1), link(2, password_file=os.path.abspath("password"), router='password "sesame";')]}))
    os.remove("password")
    assert mesh.ctl("restart s1").code != 0
    assert mesh.processes["s1"].poll() is None and len(mesh.router.routes()) == 2
    mesh.kill("s1")
    require(until(lambda: not mesh.router.routes(), 15), "the routes stayed")
    mesh.start("s1")
    assert until(lambda: list(mesh.router.routes()) == [1] and is_served(mesh), 30)
    assert "the password for t2" in mesh.local("s1")["lacks"][0]


@pytest.mark.open_bug("SYNs that no client follows up look like a flood of forged ones, which must not move a route")
def test_clients_are_served_beside_a_transit_that_drops_replies():
    mesh = announced(two_sites())
    require(until(lambda: is_served(mesh), 10), "nobody is served")
    drop("router", 'iifname "r1"', "forward")
    require(not is_served(mesh), "the replies still pass")
    with excused_if(len(mesh.router.routes()) == 2):
        assert until(lambda: is_served(mesh), 10)
    stop_dropping("router")
    assert until(lambda: is_served(mesh), 10)


@contextlib.contextmanager
def successor_paused(daemon):
    daemon.send_signal(signal.SIGUSR2)
    require(until(lambda: "SEAWALL_HANDOVER" in run(f"cat /proc/{daemon.pid}/environ").text, 30, 0.001), "no handover")
    daemon.send_signal(signal.SIGSTOP)
    yield
    daemon.send_signal(signal.SIGCONT)


def test_load_is_reported_in_a_long_handover():
    mesh = announced(Mesh(sites={"s1": [link(1, capacity_gbps=0.002)]}))

    def is_loaded():
        return mesh.json("steering")["phase"] == "attack"
    with successor_paused(mesh.processes["s1"]):
        mesh.router.flood(1400, 10, 30)
        was_reported = until(is_loaded, 6)
    require(until(is_loaded, 20), "the flood is not seen at all")
    assert was_reported


def test_a_site_that_is_cut_off_in_a_handover_withdraws():
    mesh = announced(two_sites())
    with successor_paused(mesh.processes["s1"]):
        cut("s1")
    assert until(lambda: 1 not in mesh.router.routes(), 8)


def test_a_site_that_is_cut_off_with_the_controller_in_a_handover_withdraws():
    mesh = announced(two_sites())
    sh("ip link add island type bridge; ip link set island up")
    with successor_paused(mesh.processes["s1"]):
        sh("ip link set to-s1 master island; ip link set to-c-1 master island")
    assert until(lambda: 1 not in mesh.router.routes(), 12)


def test_bird_and_its_keeper_are_replaced_when_both_freeze():
    mesh = announced(Mesh())
    frozen = pids_of(mesh, "s1", "keep-bgp") + pids_of(mesh, "s1", "bird.conf")
    for pid in frozen:
        os.kill(pid, signal.SIGSTOP)
    assert until(lambda: not set(frozen) & set(mesh.pids("s1")), 15)
    assert until(lambda: 1 in mesh.router.routes() and is_served(mesh), 30)


def test_a_filter_that_is_taken_off_is_put_back():
    mesh = announced(Mesh())
    sh("ip link set up1 xdp off", "s1")
    assert until(lambda: is_served(mesh), 8)


def test_a_link_with_another_xdp_program_is_withdrawn_until_that_goes():
    mesh = announced(two_sites())
    Path("other.c").write_text('__attribute__((section("xdp"))) int other(void* frame) { return 2; }')
    sh("clang-19 -target bpf -O2 -c other.c -o other.o")
    sh("ip -force link set up1 xdp object other.o section xdp", "s1")
    assert until(lambda: 1 not in mesh.router.routes(), 8)
    assert mesh.local("s1")["lacks"] == ["its filter on the link to t1"]
    assert until(lambda: not mesh.json("steering")["sites"][0]["links"][0]["up"], 5)
    sh("ip link set up1 xdp off", "s1")
    assert until(lambda: 1 in mesh.router.routes() and is_served(mesh), 10)


def test_a_site_that_is_cut_off_with_the_controller_withdraws_and_resets_nobody():
    mesh = announced(two_sites(origins={"a": ["a1"], "b": ["b1"], "c": ["c1"]}))
    clients = [mesh.client() for _ in range(10)]
    require(all(client.ask().status == 200 for client in clients), "no service")
    sh("ip link add island type bridge; ip link set island up; ip link set to-s1 master island; ip link set to-c-1 master island")
    assert until(lambda: list(mesh.router.routes()) == [2], 10)
    assert tally(together(lambda client: client.ask(), clients)) == {"200": 10}


def gets_a_byte_through(client, seconds):
    client.sock.sendall(b"G")
    return until(lambda: not any(fcntl.ioctl(client.sock, termios.TIOCOUTQ, bytes(4))), seconds)


def replies_avoid(mesh, gateway, site):
    sent = 'site_reply_packets_total{outcome="sent"}'
    before = mesh.metrics(site)[sent]
    for _ in range(10):
        mesh.client_of(gateway).close()
    return mesh.metrics(site)[sent] == before


def test_a_site_whose_withdrawal_is_lost_passes_nothing_by_old_rules():
    mesh = announced(two_sites(origins={"a": ["a1"], "b": ["b1"], "c": ["c1"]}))
    mesh.router.force_route(1)
    # Replies leave by s2 until s1 has found its router, and s2 would reset those clients once a1 is cut off.
    require(until(lambda: replies_avoid(mesh, "a1", "s2"), 20), "replies still leave by s2")
    blocked, other = mesh.client_of("a1"), mesh.client_of("a1")
    drop("router", "ip saddr 198.18.1.2")
    sh("ip link add island up type bridge; ip link set to-s1 master island; ip link set to-a1 master island")
    mesh.must(f"rules add drop {blocked.source}/32 --force")
    time.sleep(2.5)
    require(1 in mesh.router.routes(), "the router got the withdrawal")
    assert not gets_a_byte_through(blocked, 1)
    stop_dropping("router")
    require(until(lambda: 1 not in mesh.router.routes(), 20), "the route stayed")
    assert gets_a_byte_through(other, 10)


def test_sites_stay_announced_to_refuse_clients_when_every_gateway_is_dead():
    mesh = announced(two_sites())
    mesh.kill("a1")
    assert not until(lambda: len(mesh.router.routes()) < 2, 8)
    assert mesh.ask(timeout=2).label == "refused"


def test_a_site_that_missed_a_new_knock_key_is_shown_and_then_withdraws():
    mesh = announced(two_sites(extra="[gateway]\ndrain_s = 1\n"))
    Path("profiles/.authority/knock.key").write_text(os.urandom(32).hex())
    mesh.init()
    mesh.reload("c-1", "a1", "s2")
    assert until(lambda: "DO NOT ALL HAVE THE SAME" in mesh.ctl("status").text, 5)
    mesh.restart("a1")
    assert until(lambda: list(mesh.router.routes()) == [2] and is_served(mesh), 20)
    assert "knock.key" in mesh.local("s1")["lacks"][0]


def add_a_gateway(mesh, *reloaded_sites):
    others = mesh.controllers + mesh.gateways()
    mesh.origins["a"].append("a2")
    mesh.init()
    mesh.reload(*others, *reloaded_sites)
    mesh.start("a2")


def await_stale(mesh, site):
    require(until(lambda: f"{site}, which does not know the gateway a2" in mesh.ctl("status").text, 30), "the site is not named")


def with_a_site_that_missed_a_gateway(**settings):
    mesh = announced(two_sites(**settings))
    add_a_gateway(mesh, "s1")
    require(until(lambda: mesh.local("s1")["flows"]["gateways"].get("a2") == "alive", 30), "the gateway did not join")
    return mesh


def test_no_drain_moves_connections_to_a_site_that_missed_a_gateway():
    mesh = with_a_site_that_missed_a_gateway()
    assert until(lambda: "s2, which does not know the gateway a2" in mesh.ctl("status").text, 5)
    code, text = mesh.ctl("drain s1")
    assert code != 0 and "a2" in text
    mesh.reload("s2")
    client = mesh.client_of("a2")
    assert until(lambda: mesh.ctl("drain s1").code == 0, 10)
    require(until(lambda: list(mesh.router.routes()) == [2], 10), "the site did not withdraw")
    assert client.ask().status == 200


def test_a_site_that_returns_without_a_new_gateway_announces_only_as_the_last_resort_or_once_reloaded():
    mesh = with_a_site_that_missed_a_gateway()
    mesh.kill("s2")
    require(until(lambda: 2 not in mesh.router.routes(), 15), "the route stayed")
    mesh.start("s2")
    assert not until(lambda: 2 in mesh.router.routes(), 8)
    assert mesh.ctl("drain s1").code != 0
    mesh.kill("s1")
    assert until(lambda: list(mesh.router.routes()) == [2], 15)
    mesh.start("s1")
    mesh.reload("s2")
    assert until(lambda: len(mesh.router.routes()) == 2, 15)


def with_a_site_held_back(**settings):
    mesh = with_a_site_that_missed_a_gateway(**settings)
    await_stale(mesh, "s2")
    mesh.kill("s2")
    require(until(lambda: 2 not in mesh.router.routes(), 15), "the route stayed")
    mesh.start("s2")
    require(until(lambda: mesh.local("s2").get("lacks") == [], 30), "the site did not start")
    require(not until(lambda: 2 in mesh.router.routes(), 2), "the site was not held back")
    return mesh


def test_a_reload_frees_a_site_that_was_held_back_although_no_controller_runs():
    mesh = with_a_site_held_back(origins={"a": ["a1"], "b": ["b1"], "c": ["c1"]})
    mesh.kill("c-1")
    mesh.reload("s2")
    assert until(lambda: 2 in mesh.router.routes(), 15)


def test_a_reload_lifts_no_drain_of_a_site_that_was_held_back():
    mesh = with_a_site_held_back(origins={"a": ["a1"], "b": ["b1"], "c": ["c1"]})
    mesh.must("drain s2")
    time.sleep(2)
    mesh.kill("c-1")
    mesh.reload("s2")
    assert not until(lambda: 2 in mesh.router.routes(), 5)


def test_a_site_stays_held_back_when_the_leader_reloads():
    mesh = with_a_site_held_back()
    mesh.reload("c-1")
    assert not until(lambda: 2 in mesh.router.routes(), 6)


def test_a_site_stays_held_back_when_the_leader_restarts():
    mesh = with_a_site_held_back(origins={"a": ["a1"], "b": ["b1"], "c": ["c1"]})
    mesh.kill("c-1")
    mesh.start("c-1")
    require(until(lambda: mesh.ctl("steering").code == 0, 60), "nobody leads")
    assert not until(lambda: 2 in mesh.router.routes(), 6)


def test_no_site_is_held_back_for_one_that_missed_the_gateway_too():
    mesh = announced(two_sites())
    add_a_gateway(mesh)
    await_stale(mesh, "s2")
    mesh.router.birdc("disable l2")
    time.sleep(3)
    mesh.router.birdc("enable l2")
    assert until(lambda: 2 in mesh.router.routes(), 15)


def test_a_site_announces_on_when_one_edit_renames_its_neighbour_and_adds_a_gateway():
    mesh = announced(two_sites())
    mesh.sites["s2"][0]["name"] = "renamed"
    add_a_gateway(mesh, "s1")
    await_stale(mesh, "s2")
    assert not until(lambda: 2 not in mesh.router.routes(), 5)


def test_a_failure_hangs_no_connection_at_a_site_that_missed_a_gateway():
    mesh = with_a_site_that_missed_a_gateway()
    clients = [mesh.client() for _ in range(40)]
    require(tally(paced(10, 4, lambda n: clients[n].ask())) == {"200": 40}, "no service")
    mesh.kill("s1")
    require(until(lambda: 1 not in mesh.router.routes(), 15), "the route stayed")
    assert tally(together(lambda client: client.ask(timeout=15), clients)) == {"200": 40}


def test_a_failure_hangs_no_connection_at_a_site_that_missed_the_only_gateway_with_room():
    mesh = with_a_site_that_missed_a_gateway(extra="[gateway]\ndrain_s = 1\n")
    require(until(lambda: not mesh.local("a2")["lacks"], 20), "the new gateway is not ready")
    mesh.processes["a1"].terminate()
    require(until(lambda: mesh.processes["a1"].poll() is not None, 30), "the old gateway did not stop")
    require(until(lambda: is_served(mesh), 15), "the new gateway does not serve")
    client = mesh.client_of("a2")
    mesh.kill("s1")
    require(until(lambda: 1 not in mesh.router.routes(), 15), "the route stayed")
    assert client.ask(timeout=15).label != "timeout"


def test_a_site_whose_disk_hangs_obeys_orders_and_serves():
    mesh = announced(Mesh())
    mesh.must("steering pin prepend-1 s1")
    require(until(lambda: mesh.router.routes() == {1: 1}, 10), "the pin did not apply")
    mesh.kill("s1")
    sh("truncate -s 16M disk; mkfs.ext4 -q disk; mount -o loop disk state-s1")
    mesh.start("s1")
    mesh.await_service()
    sh("fsfreeze -f state-s1")
    try:
        mesh.must("steering pin prepend-2 s1 --force")  # the crash has used up the flap limit
        time.sleep(2)
        assert mesh.router.routes() == {1: 2} and is_served(mesh)
    finally:
        sh("fsfreeze -u state-s1")


def test_a_site_whose_backhaul_is_down_sends_nothing_for_the_mesh_to_its_transit():
    assert_nothing_reaches_the_transit("ip link set back down", "ip link set back up")


def test_a_site_that_loses_its_route_to_the_backhaul_sends_nothing_for_the_mesh_to_its_transit():
    assert_nothing_reaches_the_transit("ip route del 10.0.0.0/24", "ip route add 10.0.0.0/24 dev back")


def test_a_site_reaches_the_mesh_by_a_default_route_over_its_backhaul_and_by_no_other():
    assert_nothing_reaches_the_transit("ip route del default dev back", "ip route add default dev back",
                                       before="ip route add default dev back; ip route del 10.0.0.0/24")


def assert_nothing_reaches_the_transit(fault, repair, before="true"):
    mesh = announced(Mesh())
    sh(f"ip route add default via 198.18.1.1 metric 100; {before}", "s1")
    time.sleep(1)
    assert is_served(mesh)
    sh("echo 'table ip seen { chain c { type filter hook prerouting priority 0; ip daddr 10.0.0.0/24 counter; }; }' | nft -f -", "router")
    sh(fault, "s1")
    time.sleep(3)
    assert "packets 0 " in sh("nft list table ip seen", "router")
    sh(repair, "s1")
    assert until(lambda: is_served(mesh), 20)


def test_a_site_keeps_to_an_ipv6_backhaul():
    mesh = Mesh()
    sh("ip address add fd00::1/64 dev hub nodad")
    for name in mesh.nodes():
        mesh.address[name] = mesh.address[name].replace("10.0.0.", "fd00::")
        sh(f"ip address add {mesh.address[name]}/64 dev back nodad", name)
    sh("ip -6 route add default via 2001:db8:1::1 metric 2000; ip -6 route add default dev back; ip route del fd00::/64", "s1")
    announced(mesh)
    sh("ip -6 route del default dev back", "s1")
    time.sleep(0.5)  # one batch may slip
    sh("echo 'table ip6 seen { chain c { type filter hook prerouting priority 0; ip6 daddr fd00::/64 counter; }; }' | nft -f -", "router")
    time.sleep(3)
    assert "packets 0 " in sh("nft list table ip6 seen", "router")
    sh("ip route add fd00::/64 dev back", "s1")
    assert until(lambda: is_served(mesh), 20)


def test_a_site_whose_address_is_on_a_loopback_says_that_it_needs_a_route_and_then_takes_it():
    mesh = Mesh()
    sh("ip address add 10.9.0.9/32 dev lo; ip route add default dev back; ip route del 10.0.0.0/24", "s1")
    for host in ("a1", "c-1"):
        sh(f"ip route add 10.9.0.9 via {mesh.address['s1']}", host)
    mesh.address["s1"] = "10.9.0.9"
    mesh.init()
    mesh.router.start()
    mesh.start(*mesh.nodes())
    assert until(lambda: "add a route over the backhaul" in mesh.log("s1"), 20)
    sh("ip route add 10.0.0.0/24 dev back", "s1")
    assert until(lambda: is_served(mesh), 30)


def test_a_site_serves_again_once_its_address_is_on_a_spare_interface():
    mesh = announced(Mesh())
    mac = sh("ip -brief link show back", "s1").split()[2]
    sh(f"ip link add to-spare type veth peer name spare address {mac} netns s1; ip link set to-spare master hub up")
    sh("ip link set back down", "s1")
    require(until(lambda: not mesh.router.routes(), 15), "the route stayed")
    sh(f"ip address add {mesh.address['s1']}/24 dev spare; ip link set spare up", "s1")
    assert until(lambda: is_served(mesh), 20)


def test_no_unit_removes_the_runtime_directory_when_it_stops():
    with PackagedMesh(packaged=["s1"]) as mesh:
        mesh.up()
        mesh.shell("s1", "systemctl start seawall-controller")
        mesh.must_shell("s1", "systemctl stop seawall-controller")
        assert mesh.shell("s1", "seawall reload").code == 0
        mesh.must_shell("s1", "touch /run/seawall/kept; systemctl stop seawall-site; systemctl start seawall-gateway || systemctl stop seawall-gateway")
        assert mesh.shell("s1", "test -e /run/seawall/kept").code == 0
