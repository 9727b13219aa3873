"""Clients behind bad paths."""
import contextlib
import os
import select
import signal
import socket
import threading
import time

import pytest

from rig.client import request_bytes, tally
from rig.mesh import Mesh
from rig.network import cut, drop, link, stop_dropping
from rig.open_bug import excused_if
from rig.shell import background, inside, require, sh, together, until

IP_RECVERR = 11
LONG_SEGMENTS = "tcp dport 80 ip length 1001-1500"
on_either_tcp = pytest.mark.parametrize("tcp", ["fast_path", "kernel"])


def path_for(tcp):
    """A long answer hands a connection to the kernel, which keeps it until it has rested for 2 s."""
    return f"/pay?size={50000 if tcp == 'kernel' else 500}"


def served_client(mesh, tcp, source=None):
    client = mesh.client(source)
    require(client.ask(path_for(tcp)).status == 200, "the client is not served")
    require(until(lambda: mesh.metrics("a1")["gateway_kernel_sockets"] == (tcp == "kernel"), 1.5), "the other TCP has it")
    return client


@pytest.mark.parametrize("mtu", [1300, 576])
@on_either_tcp
def test_a_small_path_mtu_works_without_icmp(mtu, tcp):
    mesh = Mesh().up()
    client = served_client(mesh, tcp, "100.64.1.1") if tcp == "kernel" else mesh.client("100.64.1.1")
    drop("router", "icmp type destination-unreachable", "output")
    sh(f"ip route add 100.64.1.0/24 via 198.51.100.7 mtu lock {mtu}", "router")
    assert client.ask("/pay?size=5000", "pay", timeout=20).label == "200"


@on_either_tcp
def test_an_upload_outlives_a_pause_of_the_clients_own_network(tcp):
    mesh = Mesh().up()
    client = served_client(mesh, tcp)
    # The pause begins in mid-request: its short last segment gets through, and then nothing for 6 s.
    drop("router", LONG_SEGMENTS, "forward")

    def pause():
        time.sleep(0.5)
        drop("router", "meta l4proto { tcp, icmp } iifname inside", "prerouting")
        drop("router", "meta l4proto { tcp, icmp } oifname inside", "postrouting")
        time.sleep(6)
        stop_dropping("router")
    background(pause)
    assert client.ask(body=b"x" * 4200, timeout=30).label == "200"


@pytest.mark.open_bug("a stall gets 60 s, since survival comes first")
def test_a_stalled_client_is_reset_within_five_seconds():
    mesh = Mesh().up()
    client = mesh.client()
    require(client.ask().status == 200, "the client is not served")
    drop("router", LONG_SEGMENTS, "forward")
    answer = client.ask(body=b"x" * 4200, timeout=75)
    assert answer.label == "reset"
    with excused_if(answer.took < 70):
        assert answer.took < 5


def test_a_client_with_ip_recverr_outlives_two_seconds_of_loss():
    assert_outlives_loss_with_ip_recverr(2)


@on_either_tcp
def test_an_idle_client_with_ip_recverr_outlives_anothers_outage(tcp):
    mesh = Mesh().up()
    idle, other = served_client(mesh, "fast_path"), mesh.client()
    idle.sock.setsockopt(socket.IPPROTO_IP, IP_RECVERR, 1)
    other.connect().sendall(request_bytes(f"{path_for(tcp)}&delay=1", "pay"))
    require(until(lambda: mesh.runs("pay"), 10), "the request did not arrive")
    drop("router", f"ip daddr {other.source}", "forward")
    time.sleep(6)
    assert idle.ask().label == "200"


@pytest.mark.open_bug("a nudge is an ICMP error, which such a socket reports, and the next test needs it")
def test_a_client_with_ip_recverr_outlives_six_seconds_of_loss():
    assert_outlives_loss_with_ip_recverr(6)


def test_a_client_that_waits_twelve_seconds_outlives_seven_of_loss():
    """Left to itself, TCP tries after about 6.5 s and then after 13."""
    mesh = Mesh().up()
    client = mesh.client()
    require(client.ask().status == 200, "the client is not served")
    drop("router", LONG_SEGMENTS, "forward")
    background(lambda: (time.sleep(7), stop_dropping("router")))
    assert client.ask(body=b"x" * 4200, timeout=12).label == "200"


@pytest.mark.open_bug("until it gives up, it sends what a patient client does, whose upload must survive")
def test_a_client_that_paces_its_upload_past_its_own_timeout_is_reset():
    mesh = Mesh().up()

    def upload(patience):
        client = mesh.client()
        request = request_bytes(body=b"x" * 9000)
        client.connect()
        for second in range(patience):
            if client.was_closed():
                return "reset"
            client.sock.sendall(request[1340 * second:1340 * (second + 1)])
            if select.select([client.sock], [], [], 1)[0] and not client.was_closed():
                return client.sock.recv(12)
        return "timeout"
    patient, impatient = together(upload, [30, 6])
    require(patient == b"HTTP/1.1 200", "the slow upload was lost")
    with excused_if(impatient == "timeout"):
        assert impatient == "reset"


@pytest.mark.open_bug("until it gives up, it sends what a patient client does, whose payment must survive")
def test_a_client_that_gives_up_before_the_application_answers_is_reset():
    mesh = Mesh().up()
    patient, impatient, may_answer = mesh.client(), mesh.client(), threading.Event()
    mesh.handle_with(lambda request: (request.read_body(), may_answer.wait(60), request.answer()))
    patient.connect().sendall(request_bytes(key="patient"))
    impatient.connect().sendall(request_bytes(key="impatient"))
    require(until(lambda: mesh.runs("patient") and mesh.runs("impatient"), 10), "a request did not arrive")
    was_reset = until(impatient.was_closed, 4)
    may_answer.set()
    require(is_answered(patient), "the slow payment was lost")
    with excused_if(not was_reset and is_answered(impatient)):  # had it waited
        assert was_reset
    assert (mesh.runs("patient"), mesh.runs("impatient")) == (1, 1)


def assert_outlives_loss_with_ip_recverr(seconds):
    mesh = Mesh().up()
    client = mesh.client()
    require(client.ask().status == 200, "the client is not served")
    client.sock.setsockopt(socket.IPPROTO_IP, IP_RECVERR, 1)
    drop("router", LONG_SEGMENTS, "forward")
    background(lambda: (time.sleep(seconds), stop_dropping("router")))
    answer = client.ask(body=b"x" * 4200, timeout=30)
    with excused_if(answer.label == "reset" and answer.took > 2):
        assert answer.label == "200"


def test_connections_outlive_a_move_in_mid_upload_away_from_a_site_with_a_full_queue():
    mesh = Mesh(sites={"s1": [link(1)], "s2": [link(2)]}).up()
    mesh.router.force_route(1)
    clients = [mesh.client() for _ in range(20)]
    require(tally(client.ask() for client in clients) == {"200": 20}, "the clients are not served")
    sh("tc qdisc add dev r1 root tbf rate 1mbit burst 2000 latency 2s", "router")

    def exchange_and_pay(client):
        require(client.ask("/pay?size=200000", body=bytes(200000), timeout=30).status == 200, "the upload failed")
        time.sleep(8)  # the queue empties, and any contest of the ports ends
        return client.ask()
    background(lambda: (time.sleep(0.2), mesh.router.force_route(2)))
    assert tally(together(exchange_and_pay, clients)) == {"200": 20}


@pytest.mark.parametrize("is_killed", [False, True])
@on_either_tcp
@pytest.mark.several_shards
def test_waiting_clients_outlive_their_sites_uplink_though_the_nearest_site_has_none(is_killed, tcp):
    mesh = Mesh(sites={"s1": [link(1, prefer=300)], "s2": [link(2, prefer=200)], "s3": [link(3)]}).up()
    require(until(lambda: len(mesh.router.routes()) == 3, 30), "a route is missing")
    sh("ip link set r2 down", "router")
    clients = [mesh.client() for _ in range(10)]
    require(tally(client.ask() for client in clients) == {"200": 10}, "the clients are not served")

    def lose_the_uplink():
        until(lambda: all(mesh.runs(f"k{n}") for n in range(10)), 10)
        time.sleep(0.5)  # the requests are acknowledged
        sh("ip link set r1 down", "router")
        if is_killed:
            mesh.kill("s1")
    background(lose_the_uplink)
    assert tally(together(lambda n: clients[n].ask(f"{path_for(tcp)}&delay=3", f"k{n}", timeout=25), range(10))) == {"200": 10}


def test_a_waiting_client_outlives_the_restart_of_a_drained_site_whose_session_is_over_ipv6():
    over_ipv6 = link(1, prefer=200, address="2001:db8:1::1", local_address="2001:db8:1::2")
    mesh = Mesh(sites={"s1": [over_ipv6], "s2": [link(2)]})
    mesh.router.config = mesh.router.config.replace("ipv4 { import", "ipv4 { extended next hop on; import")
    mesh.up()
    require(until(lambda: len(mesh.router.routes()) == 2, 30), "a route is missing")
    client, may_answer = waiting_client(mesh)
    require(until(lambda: mesh.ctl("drain s1").code == 0, 20), "the drain was refused")
    require(until(lambda: 1 not in mesh.router.routes(), 20), "the site did not withdraw")
    mesh.must("restart s1")
    may_answer.set()
    assert is_answered(client)


def test_every_thread_of_a_site_whose_session_is_over_ipv6_answers_once_one_has_seen_a_client():
    mesh = Mesh(sites={"s1": [link(1, address="2001:db8:1::1", local_address="2001:db8:1::2")]})
    mesh.router.config = mesh.router.config.replace("ipv4 { import", "ipv4 { extended next hop on; import")
    sh("ethtool -L up1 rx 2", "s1")
    mesh.up()
    clients, speaker, may_answer = [mesh.client() for _ in range(12)], mesh.client(), threading.Event()
    require(speaker.ask().status == 200, "the client is not served")
    mesh.handle_with(lambda request: (request.read_body(), request.key and may_answer.wait(60), request.answer()))
    for n, client in enumerate(clients):
        client.connect().sendall(request_bytes(key=f"pay-{n}"))
    require(until(lambda: all(mesh.runs(f"pay-{n}") for n in range(12)), 10), "the requests did not arrive")
    time.sleep(0.5)  # they are acknowledged
    mesh.must("restart s1")
    mesh.await_ready()
    require(speaker.ask().status == 200, "the site does not serve")
    may_answer.set()
    assert all(map(is_answered, clients))


def waiting_client(mesh):
    """Returns it, and an event that lets the application answer."""
    client, may_answer = mesh.client(), threading.Event()
    mesh.handle_with(lambda request: (request.read_body(), may_answer.wait(60), request.answer()))
    client.connect().sendall(request_bytes(key="pay"))
    require(until(lambda: mesh.runs("pay"), 10), "the request did not arrive")
    time.sleep(0.5)  # it is acknowledged
    return client, may_answer


def is_answered(client):
    return select.select([client.sock], [], [], 15)[0] and client.sock.recv(12) == b"HTTP/1.1 200"


def reload_that_gives_a_waiting_clients_link_number_to_a_peer():
    transit, peer = link(1), link(4, relation="peer")
    mesh = Mesh(sites={"s1": [transit]})
    mesh.router.add_link("s1", peer)
    drop("router", "iifname r4", "forward")  # the client is not the peer's customer
    mesh.up()
    mesh.router.force_route(1)
    mesh.sites["s1"].insert(0, peer)
    mesh.init()
    client, may_answer = waiting_client(mesh)
    mesh.reload()
    require(until(lambda: 4 in mesh.router.routes(), 20), "the peer has no route")
    time.sleep(1)  # the site hears of the session
    return mesh, client, may_answer


@pytest.mark.both_tcps
def test_a_waiting_client_outlives_a_reload_that_gives_its_links_number_to_a_peer():
    _, client, may_answer = reload_that_gives_a_waiting_clients_link_number_to_a_peer()
    may_answer.set()
    assert is_answered(client)


@pytest.mark.both_tcps
def test_a_waiting_client_is_reset_after_a_reload_that_gives_its_links_number_to_a_peer():
    mesh, client, _ = reload_that_gives_a_waiting_clients_link_number_to_a_peer()
    for worker in mesh.workers("a1"):
        os.kill(worker, signal.SIGKILL)
    assert until(client.was_closed, 15)


@pytest.mark.parametrize("buffer, size, wanted", [(16384, 2000000, 200000), (2048, 12000, 12000)], ids=["kernel", "fast_path"])
def test_a_paused_reader_that_shrank_its_buffer_survives_a_move(buffer, size, wanted):
    """The short answer leaves on the fast path, and the kernel gets it with the window already closed."""
    mesh = Mesh(sites={"s1": [link(1)], "s2": [link(2)]}).up()
    mesh.router.force_route(1)
    reader = mesh.client().connect()
    reader.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, buffer)
    reader.sendall(request_bytes(f"/pay?size={size}"))
    time.sleep(5)
    mesh.kill("s1")
    time.sleep(7)  # the routes settle
    mesh.router.force_route(2)
    time.sleep(3)
    received = b""
    with contextlib.suppress(ConnectionResetError, TimeoutError):
        received = reader.makefile("rb").read(wanted)
    assert len(received) == wanted


@on_either_tcp
def test_a_client_is_reset_after_a_power_cut_that_lost_the_log_of_flows(tcp):
    mesh = Mesh().up()
    client = served_client(mesh, tcp)
    mesh.kill("s1", "a1")
    os.remove("state-a1/flows.log")
    mesh.start("s1", "a1")
    mesh.await_service()
    assert client.ask(timeout=6).label == "reset"


@pytest.mark.parametrize("nodes", [
    pytest.param(["s1", "a1"], id="but_the_controller"),
    pytest.param(["s1", "a1", "c-1"], id="every_node", marks=pytest.mark.open_bug("no node knows whom to reset, and the client sends nothing"))])
def test_a_client_that_only_waits_is_reset_after_a_power_cut_that_lost_the_log_of_flows(nodes):
    mesh = Mesh().up()
    client = mesh.client()
    client.connect().sendall(request_bytes("/pay?delay=60", "pay"))
    require(until(lambda: mesh.runs("pay"), 10), "the request did not arrive")
    time.sleep(1)  # its acknowledgement may be delayed
    mesh.kill(*nodes)
    os.remove("state-a1/flows.log")
    mesh.start(*nodes)
    mesh.await_service()
    was_reset = until(client.was_closed, 5)
    with excused_if(not was_reset and client.ask(timeout=5).label == "reset"):  # once it speaks
        assert was_reset
    assert (mesh.ask("/pay?delay=60", "pay").status, mesh.runs("pay")) == (409, 1)


@on_either_tcp
def test_an_answer_that_was_lost_with_its_site_arrives_by_another(tcp):
    mesh = Mesh(sites={"s1": [link(1)], "s2": [link(2)]}).up()
    mesh.router.force_route(1)
    client = served_client(mesh, tcp)
    drop("router", f"iifname r1 ip daddr {client.source}", "forward")

    def move():
        until(lambda: mesh.runs("pay"), 10)
        mesh.kill("s1")
        time.sleep(7)  # the routes settle
        mesh.router.force_route(2)
    background(move)
    assert (client.ask(path_for(tcp), "pay", timeout=30).label, mesh.runs("pay")) == ("200", 1)
    assert client.ask(timeout=30).label == "200"


def test_a_client_is_reset_if_its_gateway_died_and_only_later_segments_arrive():
    mesh = Mesh().up()
    client = mesh.client()
    drop("router", f"ip saddr {client.source} tcp flags & syn == 0 ip length != 200-1000", "forward")
    client.connect()
    mesh.kill("a1")
    mesh.start("a1")
    mesh.await_service()
    client.sock.sendall(request_bytes(body=b"x" * 1600))
    assert until(client.was_closed, 6)


def test_a_site_that_heard_a_gateway_stop_and_missed_its_start_resets_nobody():
    mesh = Mesh(sites={"s1": [link(1)], "s2": [link(2)]}, extra="[gateway]\ndrain_s = 1\n").up()
    mesh.router.force_route(1)
    mesh.stop("a1")
    cut("s2")
    mesh.start("a1")
    client = mesh.client()
    require(until(lambda: client.ask(timeout=1).status == 200, 40), "the gateway does not serve")
    mesh.router.force_route(2)
    background(lambda: (time.sleep(5), mesh.router.force_route(1)))
    assert client.ask(timeout=30).label == "200"


def test_a_site_hears_the_answer_to_its_own_query():
    Mesh().up()
    sh("ip route add default via 198.18.1.1", "s1")
    with inside("client"):
        resolver = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    with inside("s1"):
        asker = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    resolver.bind(("100.64.0.53", 53))
    resolver.settimeout(10)
    asker.sendto(b"query", resolver.getsockname())
    resolver.sendto(b"answer", resolver.recvfrom(100)[1])
    assert select.select([asker], [], [], 2)[0]


def test_no_stranger_reaches_a_sites_own_socket_for_the_mesh_by_posing_as_a_resolver():
    mesh = Mesh().up()
    address = mesh.address["s1"]
    port = int(sh(f"ss -Hnua src {address}", "s1").split()[3].rpartition(":")[2])
    sh(f"ip route add {address} via 198.18.1.2", "router")
    sh("echo 'table ip seen { chain c { type filter hook prerouting priority 0; udp sport 53 counter; }; }' | nft -f -", "s1")
    with inside("client"):
        stranger = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    stranger.bind(("100.64.0.53", 53))

    def dropped():
        return sum(count for name, count in mesh.metrics("s1").items() if "packets_total" in name and "not_for_us" in name)
    for _ in range(20):
        stranger.sendto(b"answer", (address, port))
    assert until(lambda: dropped() >= 20, 10)
    assert "packets 0 " in sh("nft list table ip seen", "s1")


@pytest.mark.open_bug("it looks like the socket of test_a_site_hears_the_answer_to_its_own_query")
def test_no_stranger_reaches_another_programs_unbound_socket_by_posing_as_a_resolver():
    Mesh().up()
    sh("ip route add default via 198.18.1.1", "s1")
    with inside("s1"):
        listener = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    with inside("client"):
        stranger, other = (socket.socket(socket.AF_INET, socket.SOCK_DGRAM) for _ in range(2))
    listener.bind(("", 0))
    stranger.bind(("100.64.0.53", 53))
    other.bind(("100.64.0.53", 5353))
    other.sendto(b"other", ("198.18.1.2", listener.getsockname()[1]))
    stranger.sendto(b"answer", ("198.18.1.2", listener.getsockname()[1]))
    heard = []
    while select.select([listener], [], [], 2)[0]:
        heard.append(listener.recv(100))
    with excused_if(heard == [b"answer"]):  # only from a resolver's port
        assert not heard
