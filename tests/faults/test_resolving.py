"""The operator's commands for lost outcomes, above all the manual's three lines."""
import csv
import os
import signal
import threading
import time
from pathlib import Path

import pytest

from rig.mesh import Mesh, Service
from rig.network import cut, drop, heal
from rig.shell import background, require, sh, until

ACCOUNTS = '[gateway.service.payments]\naccount_header = "Account"\n'


def export(*rows):
    with open("charged.csv", "w", newline="") as file:
        csv.writer(file).writerows(rows)


def recipe(mesh, options=""):
    """The three lines as they stand. Returns their exit codes."""
    return [mesh.ctl(f"ledger {words}").code for words in ("lost > lost.txt", f"resolve-all done charged.csv {options}", "resolve-all not-run lost.txt")]


def states(mesh, keys, **settings):
    """What retries show of the keys."""
    names = {"200": "freed", "409 key_answer_withheld": "done", "409 key_outcome_lost": "lost"}
    return [names.get(answer.label, answer.label) for answer in mesh.pay(keys, **settings)]


def test_the_recipe_reads_csv_and_frees_only_what_has_no_trace():
    mesh = Mesh().up()
    charged = ['"8e03978e-40d5"', "invoice 2027-0042", "merchant-7|order-1001", "m7;1002", "m7,1003"]
    respelled = {"E621E1F8-C36C": "e621e1f8-c36c", "m\xfcller": "mueller"}
    mesh.lose([*charged, *respelled, "unpaid"])
    export(["idempotency_key", "amount"], *([key, 500] for key in [*charged, *respelled.values()]))
    codes = recipe(mesh)
    assert states(mesh, [*charged, *respelled, "unpaid"]) == ["done"] * 5 + ["lost", "lost", "freed"]
    assert codes == [0, 1, 1]


def test_nothing_is_freed_after_a_second_line_that_failed():
    mesh = Mesh().up()
    mesh.lose(["charged", "unpaid"])
    require(mesh.ask(key="paid").status == 200, "the payment failed")
    export(["paid", 500])
    mesh.must("ledger lost > lost.txt")
    assert mesh.ctl("ledger resolve-all done charged.csv").code == 0
    for content in (None, b"", b"ch_1,500\n", "charged,500\n".encode("utf-16"), b'paid,500\n"charg', b"paid,500\ncharg"):
        os.remove("charged.csv") if content is None else Path("charged.csv").write_bytes(content)
        assert recipe(mesh) == [0, 2, 1], content
    assert states(mesh, ["charged", "unpaid"]) == ["lost", "lost"]


def test_an_export_frees_nothing_that_is_newer_or_of_another_service():
    mesh = Mesh(services=[Service(), Service("refunds", 81)]).up()
    mesh.lose(["charged"])
    require(mesh.client(service=1).ask("/pay?hang_up=1", "refund").status == 502, "the outcome was not lost")
    export(["charged", 500])
    time.sleep(1.1)
    mesh.lose(["late"])
    recipe(mesh)
    assert sorted(entry["key"] for entry in mesh.json("ledger lost")["lost"]) == ["late", "refund"]


def test_a_row_resolves_only_the_key_of_its_own_account():
    mesh = Mesh(extra=ACCOUNTS).up()
    require(mesh.ask(key="order-1", headers={"Account": "A"}).status == 200, "the payment failed")
    mesh.lose(["order-1", "order-2", "order-3"], headers={"Account": "B"})
    export(["order-1", "A", 500], ["order-2", "B", 500], ["order-3", "merchant 17", 500])
    recipe(mesh)
    assert states(mesh, ["order-1", "order-2", "order-3"], headers={"Account": "B"}) == ["freed", "done", "lost"]
    assert mesh.ctl("ledger show order-2").code == 2, "without the account it would seem unused"


def test_an_old_list_does_not_free_a_later_attempt():
    mesh = Mesh().up()
    mesh.lose(["pay", "other"])
    export(["other", 500])
    Path("keys.txt").write_text("pay\n")
    require(recipe(mesh) == [0, 0, 0], "the recipe failed")
    Path("picked.txt").write_text(Path("lost.txt").read_text().partition("\n")[2])
    time.sleep(1.1)
    mesh.lose(["pay"])
    for file in ("lost.txt", "picked.txt", "keys.txt"):
        assert mesh.ctl(f"ledger resolve-all not-run {file}").code != 0, file
    assert states(mesh, ["pay"]) == ["lost"]
    mesh.must("ledger lost | tail -n +2 > picked.txt")
    assert mesh.ctl("ledger resolve-all not-run picked.txt").code == 0
    assert states(mesh, ["pay"]) == ["freed"]


def test_the_commands_cover_a_former_scope():
    mesh, account = Mesh(services=[Service("api")]).up(), {"headers": {"Account": "A"}}
    require(mesh.ask(key="paid", **account).status == 200, "the payment failed")
    mesh.lose([f"before-{n}" for n in range(3)], **account)
    mesh.services[0].name, mesh.extra = "payments", ACCOUNTS + 'former_name = "api"\nformer_account_header = []\n'
    mesh.init()
    mesh.reload()
    mesh.await_service()
    mesh.lose([f"after-{n}" for n in range(3)], **account)
    assert mesh.must("ledger show paid --account A").startswith("answered")
    for key in ("before-0 --former-account ''", "after-0"):
        assert mesh.ctl(f"ledger resolve {key} not-run --account A --service api").code == 0
    export(["paid", "A"], ["before-1", "A"], ["after-1", "A"])
    assert recipe(mesh) == [0, 0, 0]
    for when in ("before", "after"):
        assert states(mesh, [f"{when}-{n}" for n in range(3)], **account) == ["freed", "done", "freed"]


def test_resolve_takes_effect_or_fails():
    mesh = Mesh().up()
    mesh.lose(["alice", "m\xfcller"])
    require([mesh.ask(path, key).status for key, path in (("paid", "/pay"), ("proxied", "/pay?status=502"))] == [200, 502], "no answers")
    for receipt in (b"bob", b"alice \xa312"):
        Path("receipt").write_bytes(receipt)
        assert mesh.ctl("ledger resolve alice done --answer receipt").code == 0
        assert mesh.ask(key="alice").body == receipt
    assert mesh.ctl("ledger resolve proxied done").code == 0
    assert mesh.ask("/pay?status=502", "proxied").label == "409 key_answer_withheld"
    assert mesh.ctl(r"ledger resolve $'m\xfcller' not-run").code == 0
    assert states(mesh, ["m\xfcller"]) == ["freed"]
    assert mesh.must(r"ledger show $'paid\r'").startswith("answered")
    assert [mesh.ctl(f"ledger show {words}").code for words in ("'paid '", "paid --account A")] == [2, 2]
    for words in ("proxied done", "proxied not-run", "alice not-run", "alice done --answer receipt", "paid done --answer receipt", "unheard-of not-run"):
        assert mesh.ctl(f"ledger resolve {words}").code == 2, words


def test_show_takes_an_account_as_a_request_has_it_or_refuses():
    mesh = Mesh(extra='[gateway.service.payments]\naccount_header = ["Platform", "Account"]\n').up()
    require(mesh.ask(key="paid", headers={"Platform": "P", "Account": "A"}).status == 200, "the payment failed")
    for words in ("'account: A' --account 'platform: P'", "Platform:P --account 'Account:  A'"):
        assert mesh.must(f"ledger show paid --account {words}").startswith("answered")
    assert [mesh.ctl(f"ledger show paid --account {words}").code for words in ("A --account P", "'shop: A'")] == [2, 2]


@pytest.mark.open_bug("it asks every gateway for its successes, and to go on without one's could free a charged key")
def test_the_recipe_works_just_after_a_gateway_has_frozen():
    mesh = Mesh({"a": ["a1"], "b": ["b1"], "c": ["c1"]}).up()
    mesh.lose(["charged"])
    export(["charged", 500])
    mesh.signal_all("c1", signal.SIGSTOP)
    assert mesh.ctl("ledger resolve-all done charged.csv").code == 0


def test_a_key_is_not_freed_while_a_silent_gateway_may_send_it():
    mesh = Mesh({"a": ["a1"], "b": ["b1"], "c": ["c1"]}).up()
    require(mesh.ask(key="paid").status == 200, "the payment failed")
    for key in ("pay-1", "pay-2"):
        background(mesh.client_of("c1").ask, "/pay?delay=100", key)
    require(until(lambda: mesh.runs("pay-1") and mesh.runs("pay-2"), 10), "the requests did not arrive")
    mesh.signal_all("c1", signal.SIGSTOP)
    require(until(lambda: mesh.ctl("ledger lost").text.count("pay-") == 2, 40), "the outcomes are not lost")
    export(["paid", 500])
    assert recipe(mesh) == [0, 1, 1]
    assert "--stopped c1" in mesh.ctl("ledger resolve pay-1 not-run").text
    assert mesh.ctl("ledger lost").text.count("pay-") == 2
    mesh.kill("c1")
    assert mesh.ctl("ledger resolve pay-1 not-run --stopped c1").code == 0
    mesh.start("c1")
    mesh.await_ready()
    assert recipe(mesh) == [0, 0, 0]
    assert states(mesh, ["pay-1", "pay-2"]) == ["freed", "freed"]


def test_a_gateway_that_has_not_heard_of_a_new_one_calls_its_requests_running():
    mesh = Mesh({"a": ["a1"], "b": ["b1"], "c": ["c1"]}).up()
    mesh.origins["d"] = ["d1"]
    mesh.init()
    mesh.reload("c-1", "b1", "c1", "s1")
    mesh.start("d1")
    require(until(lambda: mesh.local("d1").get("ledger", {}).get("available"), 30), "d1 did not start")
    background(mesh.client_of("d1").ask, "/pay?delay=100", "pay")
    require(until(lambda: mesh.runs("pay"), 10), "the request did not arrive")
    assert mesh.client_of("a1").ask("/pay?delay=100", "pay").label == "409 key_running"
    assert mesh.json("ledger lost")["lost"] == []
    assert "still running at d1" in mesh.ctl("ledger resolve pay not-run").text


def test_a_key_that_two_services_use_does_not_make_one_export_stand_for_both():
    mesh = Mesh(services=[Service(), Service("refunds", 81)]).up()
    for key in ("order-17", "refund-5"):
        require(mesh.client(service=1).ask("/pay?hang_up=1", key).status == 502, "the outcome was not lost")
    mesh.lose(["order-900", "unpaid"])
    export(["order-17", 500], ["order-900", 500])  # the first is a payment that the ledger has forgotten
    assert recipe(mesh) == [0, 2, 1]
    assert len(mesh.json("ledger lost")["lost"]) == 4
    mesh.ctl("ledger resolve-all done charged.csv --service payments")
    mesh.ctl("ledger resolve-all not-run lost.txt")
    assert states(mesh, ["order-900", "unpaid"]) == ["done", "freed"]
    assert sorted(entry["key"] for entry in mesh.json("ledger lost")["lost"]) == ["order-17", "refund-5"]


@pytest.mark.parametrize("gateway, is_killed", [("a1", False), ("c1", False), ("a1", True), ("c1", True)])
def test_an_export_frees_nothing_that_was_running_when_it_was_made(gateway, is_killed):
    """The commands ask a1, which knows of its own requests and of others' in different ways."""
    mesh, exported = Mesh({"a": ["a1"], "b": ["b1"], "c": ["c1"]}).up(), threading.Event()
    require(mesh.ask(key="paid").status == 200, "the payment failed")
    client = mesh.client_of(gateway)
    mesh.handle_with(lambda request: (request.read_body(), (exported.wait(), request.hang_up()) if request.key else request.answer()))
    background(client.ask, "/pay", "slow")
    require(until(lambda: mesh.runs("slow"), 10), "the request did not arrive")
    export(["paid", 500])
    time.sleep(1)
    if is_killed:
        mesh.kill(gateway)
        mesh.start(gateway)
        mesh.await_ready()
    exported.set()
    require(until(lambda: "slow" in mesh.ctl("ledger lost").text, 20), "the outcome is not lost")
    time.sleep(0.5)
    assert recipe(mesh) == [0, 1, 1]
    export(["paid", 500])
    assert recipe(mesh) == [0, 0, 0]


def test_an_export_that_lacks_an_origin_frees_nothing_there():
    mesh = Mesh({"a": ["a1"], "b": ["b1"], "c": ["c1"]}).up()
    paid, client = [f"paid-{n}" for n in range(30)], mesh.client_of("a1")
    require(all(client.ask(key=key).status == 200 for key in paid), "the payments failed")
    for gateway, key in (("a1", "unpaid"), ("c1", "charged")):
        require(mesh.client_of(gateway).ask("/pay?hang_up=1", key).status == 502, "the outcome was not lost")
    time.sleep(0.5)
    export(*([key, 500] for key in paid))
    recipe(mesh)
    assert [entry["key"] for entry in mesh.json("ledger lost")["lost"]] == ["charged"]


def test_a_key_that_a_spreadsheet_has_rewritten_stays_lost():
    mesh = Mesh().up()
    saved = {"1879012345678901234": "1879012345678900000", "7-2031": "Jul-31", "2027-01-07 05:21:09": "1/7/2027 5:21", "1001.10": "1001.1",
             "123456e7": "1.23E+12", "-Xq3ab": "#NAME?", "merchant-7-subscription-renewal": "merchant-7-subscription-re..."}
    mesh.lose(["charged", "2027-0042", *saved])
    export(*([key, 500] for key in ["charged", *saved.values()]))
    recipe(mesh)
    assert states(mesh, ["charged", "2027-0042", *saved]) == ["done", "freed"] + ["lost"] * len(saved)


def test_a_fresh_copy_of_an_old_export_frees_nothing():
    mesh = Mesh().up()
    require(all(mesh.ask(key=key).status == 200 for key in ("monday", "tuesday")), "the payments failed")
    mesh.lose(["charged", "unpaid"])
    export(["monday", 500])
    assert recipe(mesh) == [0, 1, 1]
    assert states(mesh, ["charged", "unpaid"]) == ["lost", "lost"]
    export(["monday", 500], ["tuesday", 500], ["charged", 500])
    assert recipe(mesh) == [0, 0, 0]
    assert states(mesh, ["charged", "unpaid"]) == ["done", "freed"]


def test_a_short_export_that_lacks_an_origin_frees_nothing_there():
    mesh = Mesh({"a": ["a1"], "b": ["b1"], "c": ["c1"]}).up()
    for gateway, key in (("a1", "unpaid"), ("c1", "charged")):
        client = mesh.client_of(gateway)
        require(client.ask(key=f"paid-at-{gateway}").status == 200, "the payment failed")
        require(client.ask("/pay?hang_up=1", key).status == 502, "the outcome was not lost")
    time.sleep(0.5)
    export(["paid-at-a1", 500])
    recipe(mesh)
    assert [entry["key"] for entry in mesh.json("ledger lost")["lost"]] == ["charged"]


def test_a_key_that_is_cut_short_or_respelled_stays_lost():
    mesh = Mesh().up()
    saved = {"order-1234567": "order-12", "tom&jerry": "tom&amp;jerry", "refund-7": "726566756E642D37"}
    mesh.lose(["charged", "unpaid", *saved])
    export(*([key, 500] for key in ["charged", *saved.values()]))
    recipe(mesh)
    assert states(mesh, ["charged", "unpaid", *saved]) == ["done", "freed"] + ["lost"] * len(saved)


def test_an_export_frees_nothing_whose_end_the_asked_gateway_has_missed():
    mesh, exported = Mesh({"a": ["a1"], "b": ["b1"], "c": ["c1"]}).up(), threading.Event()
    require(mesh.ask(key="paid").status == 200, "the payment failed")
    client = mesh.client_of("c1")
    mesh.handle_with(lambda request: (request.read_body(), (exported.wait(), request.hang_up()) if request.key else request.answer()))
    background(lambda: client.ask("/pay", "slow", timeout=30))
    require(until(lambda: mesh.runs("slow"), 10), "the request did not arrive")
    time.sleep(1.1)
    export(["paid", 500])
    cut("a1")
    time.sleep(3)
    exported.set()
    time.sleep(1)
    heal("a1")
    mesh.await_ready()
    require(until(lambda: "slow" in mesh.ctl("ledger lost").text, 20), "the outcome is not lost")
    recipe(mesh)
    assert "slow" in mesh.ctl("ledger lost").text


def test_an_export_frees_nothing_of_a_service_that_took_the_name_of_its_own():
    mesh = Mesh(services=[Service("api")]).up()
    mesh.services, mesh.extra = [Service("api-v1"), Service("api", 81)], '[gateway.service.api-v1]\nformer_name = "api"\n'
    mesh.init()
    mesh.reload()
    mesh.await_service()
    mesh.lose(["charged-at-v1"])
    require(mesh.client(service=1).ask("/pay?hang_up=1", "charged-at-v2").status == 502, "the outcome was not lost")
    time.sleep(1.1)
    export(["charged-at-v1", 500])
    for words in ("lost > lost.txt", "resolve-all done charged.csv --service api-v1", "resolve-all not-run lost.txt"):
        mesh.ctl(f"ledger {words}")
    assert [entry["key"] for entry in mesh.json("ledger lost")["lost"]] == ["charged-at-v2"]


def test_a_gateway_that_is_cut_off_does_not_replay_an_error_that_was_set_aside():
    mesh = Mesh({"a": ["a1"], "b": ["b1"], "c": ["c1"]}).up()
    near, far = mesh.client_of("a1"), mesh.client_of("c1")
    mesh.handle_with(lambda request: (request.read_body(), request.answer(502 if request.key and mesh.runs("pay") == 1 else 200)))
    require(far.ask(key="pay").status == 502 and near.ask(key="pay").label == "502 replay", "no error is stored")
    drop("c1", "ip saddr { %s }" % ", ".join(mesh.address[name] for name in ("a1", "b1", "c-1")))
    require(until(lambda: mesh.ctl("ledger resolve pay not-run").code == 0, 10), "the key was not freed")
    require(until(lambda: near.ask(key="pay").status == 200, 10), "the retry did not run")
    assert far.ask(key="pay").label in ("503 ledger_unavailable", "200 replay")


def test_an_export_frees_nothing_that_was_running_although_many_were_lost_after_it():
    mesh, ends = Mesh().up(), {"slow": threading.Event(), "last": threading.Event()}
    require(mesh.ask(key="paid").status == 200, "the payment failed")
    mesh.handle_with(lambda request: (request.read_body(), request.key in ends and ends[request.key].wait(),
                                      request.hang_up() if request.key else request.answer()))

    def begin(key):
        background(mesh.ask, "/pay", key)
        require(until(lambda: mesh.runs(key), 10), "the request did not arrive")

    def lose(keys):
        client = mesh.client()
        require(all(client.ask(key=key).status == 502 for key in keys), "an outcome was not lost")
    begin("slow")
    time.sleep(1.1)
    export(["paid", 500])
    time.sleep(1.1)
    ends["slow"].set()
    require(until(lambda: "slow" in mesh.ctl("ledger lost").text, 10), "the outcome is not lost")
    lose(f"other-{n}" for n in range(1100))
    begin("last")
    lose(["overtakes-1", "overtakes-2"])
    ends["last"].set()
    time.sleep(0.5)
    recipe(mesh)
    assert "slow" in mesh.ctl("ledger lost").text


def test_a_supplied_answer_goes_to_no_other_long_request():
    mesh, batch = Mesh().up(), b"x" * 400_000
    mesh.lose(["payouts"], body=batch + b"alice=500")
    Path("receipt").write_text("paid alice 500")
    mesh.must("ledger resolve payouts done --answer receipt")
    assert mesh.ask(key="payouts", body=batch + b"alice=500&bob=900").status in (409, 422)


def test_resolve_frees_no_other_accounts_key_from_before_a_change():
    mesh, account = Mesh().up(), {"headers": {"Account": "A"}}
    mesh.lose(["order-1"], **account)
    mesh.extra = ACCOUNTS + "former_account_header = []\n"
    mesh.init()
    mesh.reload()
    mesh.await_service()
    mesh.ctl("ledger resolve order-1 not-run --account B")
    export(["order-1", "B"])
    mesh.ctl("ledger resolve-all not-run charged.csv")
    mesh.ctl("ledger resolve order-1 done --answer charged.csv --account B")
    assert mesh.ask(key="order-1", **account).label == "409 key_outcome_lost"
    assert mesh.runs("order-1") == 1


def test_a_frozen_gateway_must_be_declared_stopped_even_after_it_is_removed():
    mesh = Mesh({"a": ["a1", "a2"]}).up()
    client = mesh.client_of("a2")
    background(client.ask, "/pay?delay=60", "pay")
    require(until(lambda: mesh.runs("pay"), 20), "the payment did not begin")
    mesh.signal_all("a2", signal.SIGSTOP)
    mesh.origins["a"] = ["a1"]
    mesh.init()
    mesh.reload()
    mesh.await_ready()
    mesh.kill("a1")
    mesh.start("a1")
    mesh.await_ready()
    require(until(lambda: mesh.ctl("ledger show pay").text.startswith("lost"), 30), "the key is not lost")
    assert "--stopped" in mesh.ctl("ledger resolve pay not-run").text
    mesh.kill("a2")
    assert mesh.ctl("ledger resolve pay not-run --stopped unknown").code == 0


def test_a_resolve_that_is_read_late_frees_no_later_attempt():
    mesh = Mesh({"a": ["a1"], "b": ["b1"], "c": ["c1"]}).up()
    mesh.lose(["pay"])
    client = mesh.client_of("b1")
    mesh.signal_all("a1", signal.SIGSTOP)
    if mesh.ctl("ledger resolve pay not-run").code != 0:
        require(until(lambda: mesh.ctl("ledger resolve pay not-run").code == 0, 30), "the key was not freed")
    mesh.handle_with(lambda request: (request.read_body(), request.hang_up() if request.key else request.answer()))
    require(until(lambda: client.ask_once(key="pay").status == 502, 10), "the retry did not run")
    mesh.signal_all("a1", signal.SIGCONT)
    mesh.await_ready()
    assert not until(lambda: mesh.ctl("ledger show pay").text.startswith("unused"), 3)


def test_an_old_export_with_only_lost_keys_frees_nothing():
    mesh = Mesh().up()
    mesh.lose(["monday"])
    require(mesh.ask(key="tuesday").status == 200, "the payment failed")
    mesh.lose(["charged"])
    export(["monday", 500])
    recipe(mesh)
    assert states(mesh, ["monday", "charged"]) == ["done", "lost"]


@pytest.mark.open_bug("until another request succeeds, that copy has the bytes and the time of an export that is made after a request that never ran")
def test_a_copy_of_an_export_from_just_before_the_loss_frees_nothing():
    mesh = Mesh().up()
    require(mesh.ask(key="paid").status == 200, "the payment failed")
    export(["paid", 500])
    mesh.lose(["charged"])
    os.utime("charged.csv")
    recipe(mesh)
    assert states(mesh, ["charged"]) == ["lost"]


def test_a_copy_of_an_export_frees_nothing_once_a_later_payment_has_succeeded():
    mesh, first, second = Mesh({"a": ["a1"], "b": ["b1"], "c": ["c1"]}, extra=ACCOUNTS).up(), {"Account": "A"}, {"Account": "B"}
    require(mesh.client_of("c1").ask(key="order-1", headers=first).status == 200, "the payment failed")
    mesh.lose(["charged", "unpaid"], headers=first)
    time.sleep(1.5)
    require(mesh.client_of("c1").ask(key="order-1", headers=second).status == 200, "the payment failed")
    export(["order-1", "A"])
    assert recipe(mesh) == [0, 1, 1]
    assert states(mesh, ["charged", "unpaid"], headers=first) == ["lost", "lost"]
    export(["order-1", "A"], ["charged", "A"], ["order-1", "B"])
    assert recipe(mesh) == [0, 0, 0]
    assert states(mesh, ["charged", "unpaid"], headers=first) == ["done", "freed"]


def test_a_later_payment_dates_an_export_although_its_key_is_quoted():
    mesh = Mesh().up()
    mesh.lose(['"unpaid"'])
    require(mesh.ask(key='"later"').status == 200, "the payment failed")
    export(['"later"', 500])
    assert recipe(mesh) == [0, 0, 0]
    assert states(mesh, ['"unpaid"']) == ["freed"]


def test_an_export_that_lacks_a_path_with_ids_frees_nothing_there():
    mesh = Mesh().up()
    require([mesh.ask(path, key).status for path, key in (("/orders/16/capture", "captured"), ("/pay", "paid"))] == [200, 200], "no answers")
    require(mesh.ask("/orders/17/capture?hang_up=1", "unpaid").status == 502, "the outcome was not lost")
    require(until(lambda: "unpaid" in mesh.ctl("ledger lost").text, 10), "the outcome is not listed")
    time.sleep(0.5)
    export(["paid", 500])
    assert recipe(mesh) == [0, 1, 1]
    export(["captured", 500])
    assert recipe(mesh, "--all-paths") == [0, 1, 1], "it lacks the last success"
    export(["captured", 500], ["paid", 500])
    assert recipe(mesh) == [0, 1, 1], "nothing shows that the two captures are one route"
    assert recipe(mesh, "--all-paths") == [0, 0, 0]


def test_an_export_frees_nothing_at_a_path_where_nothing_has_succeeded():
    mesh = Mesh().up()
    require(mesh.ask(key="paid").status == 200, "the payment failed")
    require(mesh.ask("/refund?hang_up=1", "refunded").status == 502, "the outcome was not lost")
    mesh.lose(["unpaid"])
    export(["paid", 500])
    recipe(mesh)
    assert [entry["key"] for entry in mesh.json("ledger lost")["lost"]] == ["refunded"]


def test_an_export_that_lacks_a_path_whose_ids_have_no_digit_frees_nothing_there():
    mesh = Mesh().up()
    require([mesh.ask(path, key).status for path, key in (("/shops/acme/capture", "captured"), ("/pay", "paid"))] == [200, 200], "no answers")
    require(mesh.ask("/shops/zenith/capture?hang_up=1", "charged").status == 502, "the outcome was not lost")
    require(until(lambda: "charged" in mesh.ctl("ledger lost").text, 10), "the outcome is not listed")
    time.sleep(0.5)
    export(["paid", 500])
    recipe(mesh)
    mesh.ask("/shops/zenith/capture?hang_up=1", "charged")
    assert mesh.runs("charged") == 1


def test_a_look_alike_does_not_stand_for_the_last_success():
    mesh, first, second = Mesh(extra=ACCOUNTS).up(), {"Account": "A"}, {"Account": "B"}
    require([mesh.ask(key="1001", headers=account).status for account in (first, second)] == [200, 200], "the payments failed")
    mesh.lose(["charged"], headers=second)
    export(["1001", "A", 500], ["1001-capture", "B", 500], ["order-7", "B", 1001])
    assert recipe(mesh) == [0, 1, 1]
    export(["1001", "B", 500])
    assert recipe(mesh) == [0, 0, 0]


def test_an_old_export_frees_nothing_where_payments_are_answered_with_303():
    mesh = Mesh().up()
    mesh.lose(["monday"])
    require(mesh.ask("/pay?status=303", "tuesday").status == 303, "the payment failed")
    mesh.lose(["charged"])
    export(["monday", 500])
    recipe(mesh)
    assert states(mesh, ["charged"]) == ["lost"]


def test_a_long_account_is_listed_whole():
    mesh, account = Mesh(extra=ACCOUNTS).up(), "merchant-" * 20
    require(mesh.ask(key="paid", headers={"Account": account}).status == 200, "the payment failed")
    mesh.lose(["pay"], headers={"Account": account})
    assert [(entry["account"], entry["prior_key"]) for entry in mesh.json("ledger lost")["lost"]] == [(account, "paid")]


CLOCK_AHEAD = """
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec* time) {
  const int result = syscall(SYS_clock_gettime, clock, time);
  if (clock == CLOCK_REALTIME) time->tv_sec += 600;
  return result;
}
"""


def test_an_old_export_frees_nothing_when_the_operators_clock_is_ahead():
    mesh = Mesh().up()
    Path("ahead.c").write_text(CLOCK_AHEAD)
    sh("cc -shared -fPIC -o ahead.so ahead.c")
    mesh.program = f"env LD_PRELOAD=./ahead.so {mesh.program}"

    def export_ahead():
        export(["paid", 500])
        os.utime("charged.csv", (time.time() + 600,) * 2)
    require(mesh.ask(key="paid").status == 200, "the payment failed")
    export_ahead()
    mesh.lose(["pay"])
    assert recipe(mesh) == [0, 1, 1]
    export_ahead()
    assert recipe(mesh) == [0, 0, 0]


def test_the_commands_find_a_request_that_followed_a_redirect():
    mesh, keys = Mesh().up(), ["charged", "unpaid", "by-hand"]
    require(all(mesh.ask("/old?status=307", key).status == 307 for key in keys), "no redirects came")
    mesh.lose(keys)
    assert mesh.must("ledger show by-hand").startswith("lost")
    mesh.must("ledger resolve by-hand not-run")
    export(["charged", 500])
    assert recipe(mesh) == [0, 0, 0]
    assert {mesh.ask("/old?status=307", key).label for key in keys} == {"307 replay"}
    assert states(mesh, keys) == ["done", "freed", "freed"]


def test_a_redirect_can_be_freed_after_its_follower():
    mesh = Mesh().up()
    require([mesh.ask(path, "pay").status for path in ("/old?status=307&to=/pay%3Fstatus=502", "/pay?status=502")] == [307, 502], "no 502 came")
    assert [mesh.must("ledger resolve pay not-run").partition(":")[0] for _ in range(2)] == ["answered", "unused"]
