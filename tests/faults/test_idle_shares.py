"""An origin that is below its cap refuses nobody, however its gateways have divided the cap."""
import time

from rig.client import tally
from rig.mesh import Mesh, Service
from rig.network import drop
from rig.shell import background, now, paced, require, sh, together, until


def cap_of(mesh, gateway, field):
    return mesh.local(gateway).get("cap", {}).get(field, 0)


def assert_all_are_served(clients, rate, path):
    """Each client asks five times, and together they keep to that rate."""
    def keep_asking(n):
        began = now()
        return [time.sleep(max(began + turn * period - now(), 0)) or clients[n].ask(path, timeout=30) for turn in range(5)]
    period = len(clients) / rate
    answers = sum(paced(rate, period, keep_asking), [])
    served = sum(answer.status == 200 for answer in answers)
    assert served == len(answers), tally(answers)


def test_a_gateway_that_lends_its_share_still_takes_uploads():
    mesh = Mesh({"a": ["a1", "a2"]}, cap=100).up()
    uploaders = [time.sleep(0.05) or mesh.client_of("a1") for _ in range(8)]
    merchants = [time.sleep(0.05) or mesh.client_of("a2") for _ in range(25)]

    def keep_asking(client):
        for _ in range(180):
            client.ask()
            time.sleep(1 / 3)
    for client in merchants:
        background(keep_asking, client)
        time.sleep(1 / 75)
    until(lambda: cap_of(mesh, "a1", "share_rps") < 20, 15)
    statuses = together(lambda client: client.ask("/file?delay=2", body=bytes(300_000), timeout=30).status, uploaders)
    assert statuses.count(200) == 8


def test_a_gateway_that_reboots_while_a_server_is_off_lends_its_share():
    mesh = Mesh({"a": ["a1", "a2"]}, cap=100, services=[Service(servers=(8080, 8081))]).up()
    drop("app-a", "tcp dport 8081")
    mesh.kill("a1")
    require(until(lambda: cap_of(mesh, "a2", "inherited_rps"), 30), "the cap was not inherited")
    require(until(lambda: mesh.local("a2")["proxy"]["healthy_applications"] == 1, 30), "the server was not taken out")
    clients = [time.sleep(0.02) or mesh.client_of("a2") for _ in range(140)]
    sh("rm -r /run/a1")
    mesh.start("a1")
    require(until(lambda: cap_of(mesh, "a1", "home_rps") == 50, 40), "a1 did not return")
    assert_all_are_served(clients, 70, "/pay")


def test_an_heir_can_use_its_inheritance_for_a_slow_route():
    """80 responses of 0.75 s a second take 140 permits, and the heir has 188."""
    mesh = Mesh({"a": ["a1", "a2"]}, cap=200, services=[Service(), Service("shop", 81, (8081,))]).up()
    mesh.kill("a1")
    require(until(lambda: cap_of(mesh, "a2", "inherited_rps"), 30), "the cap was not inherited")
    clients = [time.sleep(0.01) or mesh.client_of("a2") for _ in range(160)]
    assert_all_are_served(clients, 80, "/pay?delay=0.75")
