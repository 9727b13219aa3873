"""A service's limits hold for its whole origin: they pass no more than their values, and refuse nobody below them."""
import contextlib
import socket
import struct
import time
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import pytest
from test_lagging_clients import answer_to, serve_link

from rig.application import Request, fullest_second
from rig.client import tally
from rig.links import start_with_links
from rig.mesh import Mesh, Service
from rig.network import drop, spread, stop_dropping
from rig.open_bug import excused_if
from rig.shell import background, inside, now, require, together, until

ETH_P_IP, SO_RCVBUFFORCE, SO_TIMESTAMPNS = 0x800, 33, 35


def arrivals(mesh, path):
    return [receipt for receipt in mesh.receipts if receipt.path == path]


@pytest.mark.parametrize("sibling", ["idle", "dead"])
def test_a_merchant_below_max_rps_is_not_refused(sibling):
    mesh = Mesh({"a": ["a1", "a2"]}, extra="[gateway.service.payments]\nmax_rps = 10\n").up()
    client = mesh.client_of("a2")
    if sibling == "dead":
        mesh.kill("a1")
        require(until(lambda: mesh.local("a2")["cap"]["inherited_rps"] > 0, 30), "the cap was not inherited")
    time.sleep(1)
    statuses = [time.sleep(0.12) or client.ask().status for _ in range(40)]
    assert statuses.count(200) == 40


def start_at_ten_a_second():
    """Also returns a socket that keeps each packet of the application's host, with its time."""
    mesh = Mesh(extra="[gateway.service.payments]\nmax_rps = 10\n").up()
    with inside("app-a"):
        wire = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(ETH_P_IP))
    wire.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 8 << 20)
    wire.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
    time.sleep(2)
    return mesh, wire


def deliveries(wire):
    """When each payment reached the application's host."""
    lead, found = max(time.time() - now() for _ in range(9)), {}
    with contextlib.suppress(BlockingIOError):
        while True:
            packet, [(_, _, stamp)], _, _ = wire.recvmsg(2048, 64, socket.MSG_DONTWAIT)
            seconds, nanoseconds = struct.unpack("qq", stamp)
            if b"POST /pay" in packet:
                found.setdefault(packet[20:28], SimpleNamespace(time=seconds + nanoseconds / 1e9 - lead))  # by ports and sequence
    return require(list(found.values()), "nothing was delivered")


def test_max_rps_bounds_every_second():
    """A request counts when the application reads it. If that was over 0.1 s late, it counts when it was delivered."""
    mesh, wire = start_at_ten_a_second()
    for _ in range(40):
        mesh.ask()
        time.sleep(0.02)
    delivered = deliveries(wire)

    def as_counted(receipt):
        delivery = next((each for each in reversed(delivered) if each.time <= receipt.time), receipt)
        return delivery if receipt.time - delivery.time > 0.1 else receipt
    assert fullest_second(delivered) <= 10
    assert fullest_second(map(as_counted, require(arrivals(mesh, "/pay"), "nothing was served"))) <= 10


def test_max_rps_holds_when_connections_to_the_server_are_slow():
    mesh, wire = start_at_ten_a_second()
    drop("app-a", "tcp flags syn")
    background(lambda: time.sleep(0.5) or stop_dropping("app-a"))
    for _ in range(2):
        together(lambda _: mesh.ask(), range(10))
    assert fullest_second(deliveries(wire)) <= 10


@pytest.mark.open_bug("a request that its server leaves unread for over 0.1 s is counted too early")
def test_max_rps_holds_for_a_server_that_reads_late():
    mesh, wire = start_at_ten_a_second()
    serve, wakes = Request.do_POST, now() + 0.9
    Request.do_POST = lambda request: time.sleep(max(wakes - now(), 0)) or serve(request)
    for _ in range(2):
        together(lambda _: mesh.ask(), range(10))
    assert fullest_second(deliveries(wire)) <= 10
    most = fullest_second(arrivals(mesh, "/pay"))
    with excused_if(most <= 20):
        assert most <= 10


def test_a_slow_service_is_not_refused_below_max_rps():
    mesh, _ = start_at_ten_a_second()
    with ThreadPoolExecutor(32) as pool:
        asked = [time.sleep(0.14) or pool.submit(mesh.ask, "/pay?delay=1") for _ in range(32)]
    assert tally(each.result() for each in asked) == {"200": 32}


def test_max_in_flight_holds_when_requests_time_out():
    mesh = Mesh(extra="[gateway]\napplication_timeout_s = 2\n[gateway.service.payments]\nmax_in_flight = 4\n").up()
    answers = [answer for _ in range(2) for answer in together(lambda _: mesh.ask("/slow?delay=120", timeout=30), range(6))]
    in_flight = len(require(arrivals(mesh, "/slow"), "nothing arrived"))
    assert in_flight <= 4, tally(answers)


def open_links(mesh, tries):
    """Those that work."""
    links = []
    for _ in range(tries):
        with contextlib.suppress(OSError):
            sock = mesh.client(service=1).connect(5)
            links += [sock] * (answer_to(sock, b"hello") == b"hello")
    return links


def test_a_passthrough_link_is_not_refused_while_its_origin_has_places():
    mesh = start_with_links(serve_link, origins={"a": ["a1", "a2", "a3"]}, extra="[gateway.service.link]\nmax_connections = 12\n")
    links = open_links(mesh, 12)
    assert len(links) == 12


def test_passthrough_links_go_to_another_origin_when_the_nearest_is_full():
    mesh = Mesh({"a": ["a1"], "b": ["b1"]}, services=[Service(lines='protocol = "tcp"')], extra="[gateway.service.payments]\nmax_connections = 4\n")
    spread(["b1"], 0.3)
    mesh.up()
    links = []

    def count_after_a_try():
        client = mesh.client()
        links.extend([client] * (client.ask().status == 200))
        return len(links)
    assert until(lambda: count_after_a_try() == 8, 30, 0.2), len(links)
    assert count_after_a_try() == 8


def start_with_ten_links_an_origin():
    mesh = Mesh({"a": ["a1"], "b": ["b1"]}, services=[Service(lines='protocol = "tcp"')], extra="[gateway.service.payments]\nmax_connections = 10\n")
    spread(["b1"], 0.16)
    mesh.up()
    time.sleep(5)
    return mesh


@pytest.mark.open_bug("a link that comes before its site has heard that the origin is full is refused")
def test_no_passthrough_link_is_refused_just_as_its_origin_fills():
    """The news races the next link to the site, and can lose on crowded cores. It must win at least one filling of five."""
    mesh, served = start_with_ten_links_an_origin(), []
    for _ in range(5):
        links = [mesh.client() for _ in range(16)]
        served.append(sum(link.ask().status == 200 for link in links))
        for link in links:
            link.close()
        time.sleep(1)
    with excused_if(min(served) >= 8 and max(served) == 16):
        assert served == [16] * 5


@pytest.mark.open_bug("a link that comes before its site has heard that the origin is full is refused")
def test_no_passthrough_link_is_refused_when_a_burst_fills_its_origin():
    mesh = start_with_ten_links_an_origin()
    links = [mesh.client() for _ in range(16)]
    served = sum(together(lambda link: link.ask().status == 200, links))
    with excused_if(served >= 8):
        assert served == 16


def test_passthrough_links_stay_within_max_connections_when_a_gateway_is_added():
    mesh = start_with_links(serve_link, extra="[gateway.service.link]\nmax_connections = 4\n")
    links = []
    require(until(lambda: links.extend(open_links(mesh, 1)) or len(links) == 4, 30), "the links did not open")
    mesh.origins["a"].append("a2")
    mesh.init()
    mesh.reload("c-1", "a1", "s1")
    mesh.start("a2")
    mesh.await_ready()
    mesh.client_of("a2")
    links += open_links(mesh, 16)
    working = sum(answer_to(sock, b"hello") == b"hello" for sock in links)
    assert working <= 4
