"""Alerts and the dashboard never show health while clients are refused."""
import time

import pytest

from rig.client import tally
from rig.mesh import Mesh
from rig.monitors import Dashboard, Prometheus
from rig.shell import background, paced, require, sh, until


@pytest.mark.slow
@pytest.mark.open_bug("a dead site leaves both sides of the alert's ratio")
def test_an_alert_fires_when_every_site_is_dead():
    mesh = Mesh().up()
    prometheus = Prometheus(mesh)
    time.sleep(10)
    mesh.kill("s1")
    assert until(lambda: "SeawallSitesDark" in prometheus.firing(), 160, 2)


@pytest.mark.slow
@pytest.mark.open_bug("a full voter answers the look-ups by which the ledger is judged")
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
@pytest.mark.open_bug("no alert reads the count of connections refused for want of sockets")
def test_an_alert_fires_when_a_full_gateway_refuses_connections():
    mesh = Mesh(extra="[gateway]\nmax_connections = 200\n").up()
    prometheus, idle = Prometheus(mesh), [mesh.client() for _ in range(400)]
    for client in idle:
        client.ask(timeout=2)
        time.sleep(0.02)
    answers = paced(2, 150, lambda _: tally(paced(3000, 0.01, lambda _: mesh.ask(timeout=4))))
    refused = sum(30 - burst.get("200", 0) for burst in answers)
    assert refused < 150 or "critical" in prometheus.firing().values()


@pytest.mark.slow
@pytest.mark.open_bug("the manual scrapes through one controller, and no data is taken for no leader")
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


@pytest.mark.open_bug("the headline leaves out controllers, announcements and refusals")
@pytest.mark.parametrize("trouble", [drain_the_only_site, kill_a_controller, ask_for_more_than_the_cap])
def test_the_dashboard_is_not_calm_in_trouble(trouble):
    mesh = Mesh({"a": ["a1", "a2"]}, controllers=3, cap=40).up()
    page = Dashboard()
    trouble(mesh)
    time.sleep(14)
    assert "Calm" not in page.text("condition")
