"""Request rules change while the controllers reach the sites, but not the gateways that take payments."""
import time

from rig.client import tally
from rig.mesh import Mesh
from rig.network import drop
from rig.shell import require, until
from test_store_recovery import THREE_ORIGINS


def split(mesh, side, others):
    addresses = ", ".join(mesh.address[name] for name in others)
    for name in side:
        drop(name, f"ip saddr {{ {addresses} }}")
        drop(name, f"ip daddr {{ {addresses} }}", "output")


def await_missed_rules(mesh, gateway):
    require(until(lambda: "newest request rules" in str(mesh.local(gateway)["lacks"]), 30), "it has missed nothing")
    time.sleep(2)


def test_payments_go_on_when_a_rule_expires_while_no_gateway_hears_a_controller():
    mesh = Mesh(THREE_ORIGINS).up()
    mesh.must("rules add drop requests path /old for 8s")
    split(mesh, mesh.controllers, mesh.gateways())
    await_missed_rules(mesh, "b1")
    assert tally(mesh.ask(key=f"pay-{n}") for n in range(30)) == {"200": 30}


def test_a_rule_that_is_added_at_a_cut_off_origin_stops_only_what_it_matches():
    mesh = Mesh(THREE_ORIGINS).up()
    split(mesh, ["a1", "c-1"], ["b1", "c1"])
    time.sleep(6)
    mesh.must("rules add drop requests path /old")
    await_missed_rules(mesh, "b1")
    assert tally(mesh.ask(key=f"pay-{n}") for n in range(30)) == {"200": 30}
    assert set(tally(mesh.ask("/old") for _ in range(10))) <= {"403 blocked", "503 gateway_busy"}


def test_the_word_of_a_site_only_makes_request_rules_stricter():
    mesh = Mesh().up()
    for rule in ["drop requests path /lifted", "drop requests path /spared", "allow requests header x-friend 1"]:
        mesh.must(f"rules add {rule}")
    friend = {"X-Friend": "1"}
    require(until(lambda: mesh.ask("/spared", headers=friend).status == 200, 5), "nobody is spared")
    split(mesh, ["c-1"], ["a1"])
    for change in ["remove requests path /lifted", "remove requests header x-friend 1", "add allow requests header x-new 1"]:
        mesh.must(f"rules {change}")
    await_missed_rules(mesh, "a1")
    assert mesh.ask(key="pay").status == 200
    assert mesh.ask("/lifted", headers={"X-New": "1"}).label == "503 gateway_busy"
    assert mesh.ask("/spared", headers=friend).label == "503 gateway_busy"


def test_a_pooled_client_leaves_a_gateway_that_missed_the_end_of_a_block():
    mesh = Mesh(THREE_ORIGINS).up()
    mesh.must("rules add drop requests path /refund")
    client = mesh.client_of("a1")
    require(until(lambda: client.ask("/refund").status == 403, 10), "nothing is blocked")
    split(mesh, ["a1"], ["c-1", "b1", "c1"])
    mesh.must("rules remove requests path /refund")
    await_missed_rules(mesh, "a1")
    assert until(lambda: client.ask("/refund").status == 200, 20, 0.5)
