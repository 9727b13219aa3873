"""Whether what an operator typed, saved or renamed keeps its meaning."""
import time
from pathlib import Path

from rig.mesh import Mesh
from rig.network import link
from rig.shell import require, until

SETTINGS = "[gateway.service.payments]\n"


def test_a_draft_that_no_gateway_had_does_not_let_key_headers_change_their_order():
    mesh, headers = Mesh().up(), {"Request-Key": "request-1"}
    require(mesh.ask(key="pay", headers=headers).status == 200, "the payment failed")
    mesh.extra = SETTINGS + 'key_headers = ["Request-Key"]\n'
    mesh.try_init()
    mesh.extra = SETTINGS + 'key_headers = ["Request-Key", "Idempotency-Key"]\n'
    if mesh.try_init().code == 0:
        for name in mesh.nodes():
            mesh.try_reload(name)
    time.sleep(1)
    mesh.ask(key="pay", headers=headers)
    assert mesh.runs("pay") == 1


def test_a_pattern_in_brackets_is_stored_as_it_was_typed():
    mesh, agent = Mesh().up(), "[object Object]"
    mesh.must("rules add drop requests header User-Agent '[*]'")
    require(until(lambda: mesh.ask(headers={"User-Agent": agent}).status == 403, 10), "the rule is not in force")
    honest = mesh.ask(headers={"User-Agent": "shop/1.0"})
    assert honest.status == 200


def test_no_rule_keeps_the_value_of_a_header_that_is_listed_as_a_credential():
    mesh, header = Mesh(extra=SETTINGS + 'credential_headers = ["X-Merchant"]\n').up(), "X-Merchant"
    added = mesh.ctl(f"rules add drop requests header {header} live-4711")
    mesh.must("rules backup rules.txt")
    assert added.code == 2 and "use 'account'" in added.text
    assert "live-4711" not in Path("rules.txt").read_text()


def test_a_restore_brings_back_no_protection_that_has_expired():
    mesh, source = Mesh().up(), "100.70.1.2"
    mesh.must("rules add drop 100.70.0.0/16")
    mesh.must("rules add --list protected allow 100.70.1.0/24 for 10s")
    mesh.must("rules backup rules.txt")
    time.sleep(13)
    require(not mesh.router.answers_syn(1, source), "the protection has not expired")
    mesh.must("rules restore rules.txt")
    passes = until(lambda: mesh.router.answers_syn(1, source), 3)
    assert not passes


def test_explain_does_not_say_that_a_blocked_address_passes_during_a_hold():
    mesh, source = Mesh().up(), "100.70.1.2"
    mesh.must("rules add drop 100.70.0.0/16")
    mesh.kill("c-1", wipe=True)
    mesh.start("c-1")
    mesh.found_again()
    require(until(lambda: "ON HOLD" in mesh.ctl("rules status").text, 30), "there is no hold")
    time.sleep(2)
    assert not mesh.router.answers_syn(1, source)
    code, text = mesh.ctl(f"explain {source}")
    assert code != 0 or "passes" not in text or "hold" in text.lower(), text


def test_renaming_a_neighbour_does_not_lift_its_pin():
    mesh = Mesh(sites={"s1": [link(1)], "s2": [link(2)]}).up()
    require(until(lambda: set(mesh.router.routes()) == {1, 2}, 30), "a site does not announce")
    require(until(lambda: mesh.ctl("steering pin withdraw s2/t2").code == 0, 20), "the pin was refused")
    require(until(lambda: 2 not in mesh.router.routes(), 60), "the link is still announced")
    mesh.sites["s2"][0]["name"] = "carrier"
    if mesh.try_init().code == 0:
        for name in mesh.nodes():
            mesh.try_reload(name)
    is_announced = until(lambda: 2 in mesh.router.routes(), 15)
    assert not is_announced and 1 in mesh.router.routes()


def test_renaming_a_retired_origin_does_not_give_it_its_vote_back():
    mesh = Mesh({"a": ["a1"], "b": ["b1"], "c": ["c1"]}).up()
    client = mesh.client_of("a1")
    mesh.kill("c1")
    require(until(lambda: mesh.ctl("ledger retire c").code == 0, 20), "it was not retired")
    mesh.edit = lambda text: text.replace('name = "c"', 'name = "c-closed"')
    if mesh.try_init().code == 0:
        for name in ("c-1", "a1", "b1", "s1"):
            mesh.try_reload(name)
    time.sleep(6)
    mesh.kill("b1")
    time.sleep(6)
    answer = client.ask(key="pay")
    assert answer.status == 200, answer.label
