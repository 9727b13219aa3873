"""A service's limits while the gateways of its origin divide them by need."""
import signal
import time

import pytest
from test_service_limits import arrivals

from rig.client import tally
from rig.mesh import Mesh, Service
from rig.network import drop
from rig.shell import background, paced, require, together


@pytest.mark.parametrize("gateways", [1, 3])
def test_long_polls_at_every_gateway_leave_places_for_payments(gateways):
    names = [f"a{n + 1}" for n in range(gateways)]
    mesh = Mesh({"a": names}, extra="[gateway.service.payments]\nmax_in_flight = 24\n").up()
    payers = [mesh.client_of(name) for name in names]
    for pollers in [[mesh.client_of(name) for _ in range(20)] for name in names]:
        for poller in pollers:
            background(lambda client: client.ask("/poll?delay=70", method="GET", timeout=80), poller)
            time.sleep(0.15)
        time.sleep(2)
    polls = len(arrivals(mesh, "/poll"))
    require(polls >= 18, "the polls did not arrive")
    assert (polls, tally(payer.ask() for payer in payers)) == (18, {"200": gateways})


@pytest.mark.parametrize("event", ["nothing", "edit", "pause"])
def test_links_that_one_gateway_holds_still_count_at_its_sibling(event):
    mesh = Mesh({"a": ["a1", "a2"]}, services=[Service(lines='protocol = "tcp"')], extra="[gateway.service.payments]\nmax_connections = 8\n").up()
    links = [mesh.client_of("a1") for _ in range(8)]

    def open_link(_):
        client = mesh.client()
        links.append(client) if client.ask(timeout=2).status == 200 else client.close()

    def happen():
        time.sleep(2)
        if event == "edit":
            mesh.extra = mesh.extra.replace("8", "9")
            mesh.init()
            mesh.reload("a1")
            time.sleep(3)
            mesh.reload("a2")
        elif event == "pause":
            mesh.signal_all("a1", signal.SIGSTOP)
            time.sleep(2)
            mesh.signal_all("a1", signal.SIGCONT)
    together(lambda action: action(), [happen, lambda: paced(10, 8, open_link)])
    working = sum(link.ask().status == 200 for link in links)
    assert 8 <= working <= (9 if event == "edit" else 8)


@pytest.mark.parametrize("limit", ["none", "max_rps", "max_in_flight"])
def test_a_sibling_that_hears_nothing_takes_no_limit_away(limit):
    mesh = Mesh({"a": ["a1", "a2"]}, extra=f"[gateway.service.payments]\n{limit} = 1000\n" * (limit != "none")).up()
    clients = [mesh.client_of("a1") for _ in range(75)]
    drop("a2", "meta l4proto udp")
    answers = paced(5, 15, lambda n: clients[n].ask())
    assert tally(answers) == {"200": 75}


@pytest.mark.parametrize("origins", ["a", "ab", "abc"])
def test_a_short_burst_at_every_origin_waits_for_its_places(origins):
    mesh = Mesh({name: [f"{name}1"] for name in origins}, extra="[gateway.service.payments]\nmax_in_flight = 4\n").up()
    answers = []
    for _ in range(3):
        clients = [mesh.client_of(name) for _ in range(10) for name in mesh.gateways()]
        time.sleep(1)
        answers += together(lambda client: client.ask_once("/pay?delay=0.2"), clients)
    served = tally(answers).get("200", 0)
    assert served == len(answers), tally(answers)


@pytest.mark.parametrize("gateways", [1, 3])
def test_a_partner_at_one_gateway_goes_before_strangers_at_the_others(gateways):
    mesh = Mesh({"a": [f"a{n + 1}" for n in range(gateways)]}).up()
    pool = [mesh.client_of("a1") for _ in range(60)]
    mesh.extra = f"[gateway]\npartners = {[client.source for client in pool]}\n[gateway.service.payments]\nmax_rps = 30\n"
    mesh.init()
    mesh.reload()
    time.sleep(2)
    answers, _ = together(lambda load: paced(*load), [(20, 12, lambda n: pool[n % 60].ask()), (90, 12, lambda _: mesh.ask())])
    served = tally(answers).get("200", 0)
    assert served == 240, tally(answers)
