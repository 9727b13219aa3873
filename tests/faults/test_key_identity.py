"""Changes to what a key or a claim is made of."""
import secrets
import threading
from pathlib import Path

import pytest

from rig.certificates import certificate
from rig.client import tally
from rig.mesh import Mesh, Service
from rig.network import spread
from rig.open_bug import excused_if
from rig.shell import background, require, sh, until

REPEAT_LOST = "[gateway.service.payments]\nrepeat_lost = true\n"


def three_origins():
    return {"a": ["a1"], "b": ["b1"], "c": ["c1"]}


def assert_refuses_keys(mesh, gateway, key, reason):
    # Once the sites have heard, they send it no new connections while another gateway can take them.
    assert until(lambda: reason in mesh.must("status"), 20)
    assert "refuses keyed requests" in mesh.must("ledger status")
    assert mesh.metrics(gateway)["ledger_available"] == 0
    mesh.pay([key] * 16)
    assert mesh.runs(key) == 1


def test_a_gateway_with_another_ledger_key_and_an_empty_disk_runs_no_retry():
    mesh = Mesh(three_origins()).up()
    require(mesh.ask(key="pay").status == 200, "the payment failed")
    mesh.kill("b1", wipe=True)
    Path("etc-b1/ledger.key").write_text(secrets.token_hex(32))
    mesh.start("b1")
    assert_refuses_keys(mesh, "b1", "pay", "b1 lacks the ledger.key")
    assert mesh.ctl("ledger force-keys").code == 2, "the others still use the old key"


def test_a_new_ledger_key_waits_for_force_and_unkeyed_requests_go_on():
    mesh = Mesh().up()
    require(mesh.ask(key="pay").status == 200, "the payment failed")
    Path("profiles/.authority/ledger.key").write_text(secrets.token_hex(32))
    mesh.init()
    assert "ledger.key" in mesh.try_reload("a1").text
    assert mesh.ask(key="pay").label == "200 replay"
    mesh.kill("a1")
    mesh.start("a1")
    assert until(lambda: mesh.ask(timeout=2).status == 200, 30)
    assert mesh.ask(key="pay").label == "503 ledger_unavailable"
    assert until(lambda: mesh.ctl("ledger force-keys").code == 0, 20)
    assert until(lambda: mesh.ask(key="new").status == 200, 20)


@pytest.mark.several_shards
def test_a_gateway_that_missed_the_step_with_former_name_runs_no_retry():
    mesh = Mesh(services=[Service("api")]).up()
    require(mesh.ask(key="pay").status == 200, "the payment failed")
    mesh.services[0].name = "payments"
    former = '[gateway.service.payments]\nformer_name = "api"\n'
    for mesh.extra in (former, ""):
        mesh.init()
    assert "former_" in mesh.try_reload("a1").text
    assert mesh.ask(key="pay").label == "200 replay"
    mesh.kill("a1")
    mesh.start("a1")
    assert_refuses_keys(mesh, "a1", "pay", "former_ lines")
    mesh.extra = former
    mesh.init()
    mesh.reload()
    mesh.await_service()
    assert mesh.ask(key="pay").label == "200 replay"


@pytest.mark.parametrize("was_on", [False, True])
def test_a_retry_is_known_after_client_ca_comes_or_goes(was_on):
    authority = certificate("merchants", authority=True)
    certificate("shop", "merchants")
    lines = {True: f'client_ca = "{authority}"', False: ""}
    mesh = Mesh(services=[Service(port=443, tls="tls", lines=lines[was_on])])
    mesh.ask = lambda *arguments, **settings: mesh.client(identity="shop").ask_once(*arguments, **settings)
    mesh.up()
    require(mesh.ask(key="pay").status == 200, "the payment failed")
    mesh.services[0].lines = lines[not was_on]
    assert "former_client_ca" in mesh.try_init().text
    mesh.extra = "[gateway.service.payments]\nformer_client_ca = " + (f'"{authority}"\n' if was_on else "false\n")
    mesh.init()
    mesh.reload()
    assert mesh.ask(key="pay").label == ("200 replay" if was_on else "409 key_in_use")
    assert [mesh.ask(key="new").label for _ in range(2)] == ["200", "200 replay"]
    assert mesh.runs("pay") == 1


def test_a_gateway_that_is_moved_by_a_reload_repeats_nothing_at_its_new_origin():
    mesh = Mesh(three_origins() | {"a": ["a1", "a2"]}, extra=REPEAT_LOST).up()
    mesh.origins["b"].append(mesh.origins["a"].pop())
    mesh.init()
    mesh.reload()
    mesh.await_service()
    require(mesh.client_of("a1").ask("/pay?hang_up=1", "pay").status == 502, "the outcome was not lost")
    mesh.client_of("a2").ask("/pay?hang_up=1", "pay")
    assert [receipt.origin for receipt in mesh.receipts if receipt.key == "pay"] == ["a", "a"]


def test_init_refuses_to_swap_the_names_of_origins_that_repeat_lost_requests():
    mesh = Mesh(three_origins(), extra=REPEAT_LOST)
    mesh.init()
    mesh.edit = lambda text: text.replace('name = "a"', 'name = "x"').replace('name = "b"', 'name = "a"').replace('"x"', '"b"')
    assert "another takes its name" in mesh.try_init().text


def test_repeat_lost_repeats_only_the_very_same_request():
    mesh = Mesh(extra=REPEAT_LOST).up()
    start = b"x" * 300_000
    mesh.lose(["long"], body=start + b"500")
    mesh.lose(["order"], headers={"Authorization": "one"})
    assert mesh.ask(key="long", body=start + b"900").status == 409
    assert mesh.ask(key="order", headers={"Authorization": "two"}).status == 409
    assert mesh.ask(key="order", headers={"Authorization": "one"}).status == 200
    assert (mesh.runs("long"), mesh.runs("order")) == (1, 2)


def test_repeat_lost_holds_under_a_former_name():
    mesh = Mesh(extra=REPEAT_LOST + 'former_name = "api"\n').up()
    mesh.lose(["pay"])
    assert [mesh.ask(key="pay").label for _ in range(2)] == ["200", "200 replay"]


def test_a_repeat_that_is_told_to_wait_or_meets_a_failure_leaves_the_key_lost():
    mesh, statuses = Mesh(extra=REPEAT_LOST).up(), [409] * 6 + [502, 200]
    mesh.lose(["pay"])
    left = iter(statuses)

    def answer(request):
        request.read_body()
        request.answer(next(left) if request.key else 200)
    mesh.handle_with(answer)
    assert [mesh.ask(key="pay").label for _ in range(9)] == [*map(str, statuses), "200 replay"]


@pytest.mark.parametrize("line, refusal", [('key_headers = ["X-Key", "Idempotency-Key"]', "add new headers at the end"),
                                           ('account_header = "X-SSL-User"\nformer_account_header = []', "removes the header")],
                         ids=["reordered", "removed"])
def test_init_refuses_headers_by_which_a_retry_would_not_be_known(line, refusal):
    mesh = Mesh()
    mesh.init()
    mesh.extra = f"[gateway.service.payments]\n{line}\n"
    assert refusal in mesh.try_init().text
    mesh.extra = '[gateway.service.payments]\nkey_headers = ["Idempotency-Key", "X-Key"]\n'
    assert mesh.try_init().code == 0


def test_a_retry_gets_its_answer_after_a_header_is_added_to_varying_headers():
    mesh = Mesh().up()
    require(mesh.ask(key="pay", headers={"X-Try": "1"}).status == 200, "the payment failed")
    mesh.extra = '[gateway.service.payments]\nvarying_headers = ["X-Try"]\n'
    mesh.init()
    mesh.reload()
    assert mesh.ask(key="pay", headers={"X-Try": "1"}).label == "200 replay"
    require(mesh.ask(key="later", headers={"X-Try": "1", "X-Span": "a"}).status == 200, "the payment failed")
    mesh.extra = '[gateway.service.payments]\nvarying_headers = ["X-Span", "X-Try"]\n'
    mesh.init()
    mesh.reload()
    assert mesh.ask(key="later", headers={"X-Try": "2", "X-Span": "a"}).label == "200 replay"
    assert mesh.ask(key="later", headers={"X-Try": "2", "X-Span": "a", "Authorization": "other"}).status == 409


def test_a_former_name_cannot_go_too_soon_after_a_service_has_moved_too():
    mesh = Mesh(services=[Service("api")]).up()
    require(mesh.ask(key="pay", headers={"Host": "pay.example"}).status == 200, "the payment failed")
    mesh.services[0].name, mesh.services[0].address = "payments", "203.0.113.2"
    mesh.extra = '[gateway.service.payments]\nformer_name = "api"\n'
    mesh.init()
    mesh.reload()
    mesh.await_service()
    mesh.extra = ""
    mesh.init()
    mesh.try_reload("a1")
    mesh.ask(key="pay", headers={"Host": "pay.example"})
    assert mesh.runs("pay") == 1


@pytest.mark.open_bug("init works offline, and only the ledger knows whether the port's keys have expired")
def test_init_refuses_a_reused_port_that_the_gateways_will_refuse():
    mesh = Mesh(services=[Service(), Service("refunds", 81)]).up()
    require(mesh.client(service=1).ask(key="refund").status == 200, "the refund failed")
    mesh.services.pop()
    mesh.init()
    mesh.reload()
    mesh.services.append(Service("payouts", 81))
    code = mesh.try_init().code
    with excused_if(code == 0 and mesh.try_reload("a1").code != 0):
        assert code == 2
    assert mesh.ask(key="pay").status == 200


def test_a_port_whose_keys_were_given_up_may_be_reused():
    """`init` is given the same files as in the test above."""
    mesh = Mesh(services=[Service(), Service("refunds", 81)]).up()
    mesh.services.pop()
    mesh.init()
    mesh.reload()
    require(until(lambda: mesh.ctl("ledger force-keys").code == 0, 20), "the keys stay")
    mesh.services.append(Service("payouts", 81))
    assert mesh.try_init().code == 0
    assert until(lambda: mesh.try_reload("a1").code == 0, 20)
    mesh.reload("c-1", "s1")
    assert until(lambda: mesh.client(service=1).ask_once(key="payout", timeout=2).status == 200, 30)


def test_a_key_from_before_a_change_stays_answered_if_its_repeat_dies_with_a_gateway():
    mesh = Mesh({"a": ["a1"], "b": ["b1"], "c": ["c1"]})
    spread(["a1", "b1", "c1"], 0.05)
    mesh.up()
    keys, account = [f"k{n}" for n in range(16)], {"X-Account": "m1"}
    require(tally(mesh.pay(keys, headers=account)) == {"200": 16}, "not paid")
    mesh.extra = '[gateway.service.payments]\naccount_header = "X-Account"\nformer_account_header = []\n'
    mesh.init()
    mesh.reload()
    mesh.await_service()
    clients, over, repeated = {key: mesh.client_of("a1") for key in keys}, threading.Event(), set()

    def repeat(key):
        while not over.is_set() and clients[key].ask(key=key, headers=account).status:
            repeated.add(key)
    for key in keys:
        background(repeat, key)
    require(until(lambda: len(repeated) == len(keys), 20), "not repeated")
    mesh.signal_all("a1", 9)
    over.set()
    mesh.kill("a1")
    sh("rm -rf /run/a1")
    mesh.start("a1")
    mesh.await_service()
    assert until(lambda: tally(mesh.pay(keys, headers=account)) == {"200 replay": 16}, 15)
