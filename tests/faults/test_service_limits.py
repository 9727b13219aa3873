"""A service's limits hold for its whole origin: they pass no more than their values, and refuse nobody below them."""
import contextlib
import time

import pytest
from test_lagging_clients import answer_to, serve_link

from rig.application import fullest_second
from rig.client import tally
from rig.links import start_with_links
from rig.mesh import Mesh, Service
from rig.network import spread
from rig.open_bug import excused_if
from rig.shell import require, together, until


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


@pytest.mark.open_bug("a request that takes over 0.1 s to reach its server is counted too early")
def test_max_rps_bounds_every_second():
    mesh = Mesh(extra="[gateway.service.payments]\nmax_rps = 10\n").up()
    time.sleep(2)
    answers = [time.sleep(0.02) or mesh.ask() for _ in range(40)]
    most = fullest_second(require(arrivals(mesh, "/pay"), "nothing was served"))
    served = [answer for answer in answers if answer.status == 200]
    prompt = [receipt for receipt, answer in zip(arrivals(mesh, "/pay")[-len(served):], served) if answer.took <= 0.1]
    with excused_if(most == 11 and fullest_second(prompt) <= 10):
        assert most <= 10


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


@pytest.mark.open_bug("a link that comes before its site has heard that the origin is full is refused")
def test_no_passthrough_link_is_refused_just_as_its_origin_fills():
    mesh = Mesh({"a": ["a1"], "b": ["b1"]}, services=[Service(lines='protocol = "tcp"')], extra="[gateway.service.payments]\nmax_connections = 10\n")
    spread(["b1"], 0.16)
    mesh.up()
    time.sleep(5)
    links = [mesh.client() for _ in range(16)]
    served = sum(link.ask().status == 200 for link in links)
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
