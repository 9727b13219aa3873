"""What keeps unread requests counted must leave the rest of the cap usable."""
import time

import pytest

from rig.client import Pool, tally
from rig.mesh import Mesh, Service
from rig.network import drop, link, spread
from rig.open_bug import excused_if
from rig.shell import now, paced, require, sh, until


def test_bursts_below_the_cap_are_served_though_the_nodes_that_record_them_are_far_away():
    """Each burst holds 72% of the permits."""
    mesh = Mesh(cap=200, controllers=3, sites={"s1": [link(1)], "s2": [link(2)], "s3": [link(3)]})
    for host, round_trip in {"s1": 0.29, "s2": 0.23, "c-1": 0.17, "c-2": 0.13}.items():
        spread([host], 2 * round_trip)  # only its own packets are delayed
    mesh.up().router.force_route(3)
    clients, answers = [mesh.client() for _ in range(240)], []
    paced(60, 4, lambda n: clients[n].ask())
    for _ in range(4):
        time.sleep(3)
        answers += paced(80, 3, lambda n: clients[n].ask(f"/pay{n % 4}?delay=0.8"))
    assert tally(answers) == {"200": 960}


def with_a_server_off(origins=None):
    mesh = Mesh(origins, cap=100, services=[Service(servers=(8080, 8081))]).up()
    drop("app-a", "tcp dport 8081")
    require(until(lambda: "8081 is failing" in mesh.log("a1"), 20), "the server was not missed")
    return mesh


def judge_use(mesh, least_excused=95, **settings):
    """Asks for more than the cap."""
    pools, began = [Pool() for _ in range(30)], now()
    paced(130, 10, lambda n: pools[n % 30].ask(timeout=4, **settings))
    used = sum(4 <= receipt.time - began < 10 for receipt in mesh.receipts) / 6
    assert used <= 100
    with excused_if(used >= least_excused):
        assert used >= 95


def test_a_gateway_that_reboots_while_a_server_is_off_uses_its_cap():
    mesh = with_a_server_off()
    mesh.kill("a1")
    sh("rm -rf /run/a1 state-a1/unread")
    mesh.start("a1")
    judge_use(mesh.await_service())


@pytest.mark.open_bug("a new gateway never heard the deleted one, and holds its part of that whole share until every server answers")
def test_an_origin_whose_dead_gateway_is_replaced_while_a_server_is_off_uses_its_cap():
    mesh = with_a_server_off({"a": ["a1", "a2"]})
    mesh.kill("a2")
    mesh.origins["a"].append("a3")
    mesh.init()
    mesh.reload("c-1", "a1", "s1")
    mesh.start("a3")
    require(until(lambda: mesh.local("a3").get("cap", {}).get("home_rps"), 30), "the new gateway got no share")
    mesh.origins["a"].remove("a2")
    mesh.init()
    mesh.reload()
    require(until(lambda: all(mesh.local(name)["cap"]["home_rps"] == 50 for name in mesh.gateways()), 40), "the shares did not grow")
    judge_use(mesh, least_excused=72)  # a1 holds 4 permits, and a3 holds 17


def test_a_passthrough_service_uses_its_cap():
    judge_use(Mesh(cap=100, services=[Service(lines='protocol = "tcp"')]).up(), headers={"Connection": "close"})
