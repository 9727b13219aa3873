"""Alerts and the dashboard never show health while clients are refused."""
import time

import pytest

from rig.client import tally
from rig.mesh import Mesh
from rig.monitors import Dashboard, Prometheus
from rig.open_bug import excused_if
from rig.shell import background, paced, require, sh, together, until


@pytest.mark.sleeps
def test_an_alert_fires_when_every_site_is_dead():
    mesh = Mesh().up()
    prometheus = Prometheus(mesh)
    time.sleep(10)
    mesh.kill("s1")
    assert until(lambda: "SeawallSitesDark" in prometheus.firing(), 160, 2)


@pytest.mark.sleeps
def test_an_alert_fires_when_full_disks_refuse_every_key():
    mesh = Mesh({"a": ["a1"], "b": ["b1"], "c": ["c1"]})
    sh("for name in a1 b1 c1; do mount -t tmpfs -o size=256m tmpfs state-$name; done")
    prometheus = Prometheus(mesh.up())
    sh("for name in a1 b1 c1; do fallocate -l $(($(df -B1 --output=avail state-$name | tail -1) - 8000000)) state-$name/other; done")
    time.sleep(5)
    answers = paced(1, 100, lambda n: mesh.ask(key=f"pay-{n}"))
    require("200" not in tally(answers[20:]), "payments still passed")
    assert "SeawallKeyedRequestsRefused" in prometheus.firing()


@pytest.mark.slow
def test_an_alert_fires_when_a_full_gateway_refuses_connections():
    mesh = Mesh(extra="[gateway]\nmax_connections = 200\n").up()
    prometheus, idle = Prometheus(mesh), [mesh.client() for _ in range(400)]
    for client in idle:
        client.ask(timeout=2)
        time.sleep(0.02)
    answers = paced(2, 150, lambda _: tally(paced(3000, 0.01, lambda _: mesh.ask(timeout=4))))
    refused = sum(30 - burst.get("200", 0) for burst in answers)
    assert refused < 150 or "critical" in prometheus.firing().values()


def test_status_says_that_a_full_gateway_has_no_room():
    mesh = Mesh(extra="[gateway]\nmax_connections = 200\n").up()
    idle = [mesh.client() for _ in range(400)]
    for client in idle:
        client.ask(timeout=2)
        time.sleep(0.02)

    def some_are_reset():
        return any(not answer.status for answer in paced(3000, 0.01, lambda _: mesh.ask(timeout=4)))
    require(until(some_are_reset, 40, 0.5), "nobody was refused")
    assert until(lambda: "no room" in mesh.must("status"), 4)


def gateway_full_of_pools():
    """Ten merchants want 300 connections of 200. Returns the answers too, which keep coming."""
    mesh, answers = Mesh(extra="[gateway]\nmax_connections = 200\n").up(), []

    def keep_asking(number):
        client = mesh.client(f"100.80.{number % 10}.7")
        time.sleep(number / 40)
        while True:
            if client.sock and client.was_closed():
                client.close()
            answers.append(client.ask(timeout=5))
            time.sleep(3)
    for number in range(300):
        background(keep_asking, number)
    require(until(lambda: sum(answer.status == 0 for answer in answers) > 100, 40), "few were refused")
    return mesh, answers


@pytest.mark.several_shards
def test_status_and_metrics_say_that_a_gateway_full_of_pools_has_no_room():
    mesh, _ = gateway_full_of_pools()
    before = mesh.metrics("a1")["proxy_no_room_total"]
    assert until(lambda: "no room" in mesh.must("status") and mesh.metrics("a1")["proxy_no_room_total"] > before, 10)


@pytest.mark.open_bug("sites do not know which sources hold too many connections")
def test_a_gateway_full_of_pools_has_further_connections_refused_at_the_syn():
    _, answers = gateway_full_of_pools()
    settled = len(answers)
    time.sleep(4)
    failures = [answer.failure for answer in answers[settled:]]
    with excused_if(set(failures) <= {"", "refused", "reset"} and failures.count("") >= 0.55 * len(failures)):  # two thirds fit
        assert set(failures) <= {"", "refused"}


@pytest.mark.several_shards
def test_status_says_that_a_gateway_is_open_while_it_refuses_only_a_greedy_address():
    mesh = Mesh(extra="[gateway]\nmax_connections = 400\n").up()
    held = []

    def is_refused():
        held.extend(mesh.client("100.80.0.7") for _ in range(16))  # at once, to outrun the evictions
        together(lambda client: client.ask(timeout=2), held[-16:])
        return mesh.local("a1")["proxy"]["refused_connections"]
    require(until(is_refused, 60, 0.3), "the greedy address was never refused")
    assert not mesh.local("a1")["proxy"]["refused_lately"]
    assert mesh.metrics("a1")["proxy_no_room_total"] == 0
    assert until(lambda: "no room" not in mesh.must("status") and mesh.ask().status == 200, 20)


@pytest.mark.sleeps
def test_alerts_outlive_the_first_controller():
    mesh = Mesh(controllers=3).up()
    prometheus = Prometheus(mesh)
    mesh.kill("c-1")
    mesh.application().stop()
    time.sleep(145)
    require(mesh.json("status")["leader"], "nobody leads")
    firing = prometheus.firing()
    assert "SeawallApplicationDown" in firing and "SeawallNoLeader" not in firing


def drain_the_only_site(mesh):
    mesh.must("drain s1 --force")


def kill_a_controller(mesh):
    mesh.kill("c-3")


def ask_for_more_than_the_cap(mesh):
    background(paced, 140, 20, lambda _: mesh.ask(timeout=4))


@pytest.mark.parametrize("trouble", [drain_the_only_site, kill_a_controller, ask_for_more_than_the_cap])
def test_the_dashboard_is_not_calm_in_trouble(trouble):
    mesh = Mesh({"a": ["a1", "a2"]}, controllers=3, cap=40).up()
    page = Dashboard()
    trouble(mesh)
    time.sleep(14)
    assert "Calm" not in page.text("condition")
