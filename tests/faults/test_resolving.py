"""The operator's commands for lost outcomes."""
import csv
import json
import os
import signal
import time
from pathlib import Path

import pytest

from rig.mesh import Mesh, Service
from rig.network import drop
from rig.shell import background, require, sh, until

ACCOUNTS = '[gateway.service.payments]\naccount_header = "Account"\n'


def lost_list(mesh):
    mesh.must("ledger lost --csv > lost.csv")
    with open("lost.csv", newline="") as file:
        return list(csv.DictReader(file))


def save(rows, fill):
    """`fill` gives a row's outcome, or its cells, by its key."""
    with open("filled.csv", "w", newline="") as file:
        writer = csv.DictWriter(file, rows[0].keys())
        writer.writeheader()
        for row in rows:
            cells = fill(json.loads(row["key"]) if "exactly" in row["note"] else row["key"][1:-1])
            writer.writerow(row | (cells if isinstance(cells, dict) else {"outcome": cells}))


def resolve_all(mesh, outcomes, options=""):
    save(lost_list(mesh), outcomes.get)
    return mesh.ctl(f"ledger resolve-all filled.csv {options}")


def states(mesh, keys, **settings):
    """What retries show of the keys."""
    names = {"200": "freed", "409 key_answer_withheld": "done", "409 key_outcome_lost": "lost"}
    return [names.get(answer.label, answer.label) for answer in mesh.pay(keys, **settings)]


def test_each_key_gets_the_outcome_of_its_row_and_the_rest_stay_lost():
    mesh, receipt = Mesh().up(), '{"paid": "\xa312",\n "to": "a;b"}'
    charged, unpaid = ["invoice 2027-0042", "merchant-7|order-1001", "m7;1002", 'm7,"1003', "m\xfcller"], ["=1+1", "#7", "1879012345678901234"]
    mesh.lose([*charged, *unpaid, "blank", "deleted", "answered"])
    rows = lost_list(mesh)
    assert all(row["key"].startswith('"') for row in rows), "a spreadsheet would take it for a formula or a number"
    outcomes = dict.fromkeys(charged[:-1] + ["m\ufffdller"], "done") | dict.fromkeys(unpaid, "not-run")
    outcomes["answered"] = {"outcome": "done", "answer_status": 201, "answer": receipt}
    save([row for row in rows if "deleted" not in row["key"]], outcomes.get)
    assert mesh.json("ledger resolve-all filled.csv") == {"resolved": 9, "unchanged": 0, "refused": [], "still_lost": 2}
    assert mesh.json("ledger resolve-all filled.csv") == {"resolved": 0, "unchanged": 9, "refused": [], "still_lost": 2}
    assert states(mesh, [*charged, *unpaid, "blank", "deleted"]) == ["done"] * 5 + ["freed"] * 3 + ["lost"] * 2
    replay = mesh.ask(key="answered")
    assert (replay.label, replay.body) == ("201 replay", receipt.encode())


def test_the_manuals_script_resolves_each_key_of_its_own_account():
    mesh, manual = Mesh(extra=ACCOUNTS).up(), (Path(__file__).parents[2] / "docs/operating/lost-outcomes.md").read_text()
    for account in "AB":
        mesh.lose(["order-1", "order-2"], headers={"Account": account})
    Path("records.json").write_text(json.dumps({"A": {"order-1": "done"}, "B": {"order-1": "not-run", "order-2": "done"}}))
    Path("fill.py").write_text(manual.partition("```python\n")[2].partition("```")[0])
    mesh.must("ledger lost --json > lost.json")
    sh("python3 fill.py payments > filled.csv")
    mesh.must("ledger resolve-all filled.csv")
    assert [states(mesh, ["order-1", "order-2"], headers={"Account": account}) for account in "AB"] == [["done", "lost"], ["freed", "done"]]


def test_a_key_that_two_services_use_gets_an_outcome_at_each():
    mesh = Mesh(services=[Service(), Service("refunds", 81)]).up()
    mesh.lose(["order-17"])
    require(mesh.client(service=1).ask("/pay?hang_up=1", "order-17").status == 502, "the outcome was not lost")
    save([row for row in lost_list(mesh) if row["service"] == "payments"], {"order-17": "not-run"}.get)
    mesh.must("ledger resolve-all filled.csv")
    assert states(mesh, ["order-17"]) == ["freed"]
    assert mesh.client(service=1).ask("/pay?hang_up=1", "order-17").label == "409 key_outcome_lost"


def test_the_list_warns_of_a_service_that_took_anothers_name():
    mesh = Mesh(services=[Service("api")]).up()
    mesh.lose(["charged-at-v1"])
    mesh.services, mesh.extra = [Service("api-v1"), Service("api", 81)], '[gateway.service.api-v1]\nformer_name = "api"\n'
    mesh.init()
    mesh.reload()
    mesh.await_service()
    assert "look in both" in lost_list(mesh)[0]["note"]


def test_an_old_list_does_not_free_a_retry_that_is_running():
    mesh = Mesh({"a": ["a1"], "b": ["b1"], "c": ["c1"]}).up()
    keys, clients = ["near", "far"], [mesh.client_of(name) for name in ("a1", "c1")]
    mesh.lose(keys)
    require(resolve_all(mesh, dict.fromkeys(keys, "not-run")).code == 0, "the keys were not freed")
    mesh.handle_with(lambda request: (request.read_body(), time.sleep(60 if request.key else 0), request.answer()))
    for client, key in zip(clients, keys):
        background(client.ask, "/pay", key)
    require(until(lambda: list(map(mesh.runs, keys)) == [2, 2], 10), "the retries did not arrive")
    assert lost_list(mesh) == []
    assert mesh.ctl("ledger resolve-all filled.csv").text.count("still running") == 2
    assert states(mesh, keys) == ["409 key_running"] * 2


def test_a_bad_list_changes_nothing():
    mesh, keys = Mesh().up(), [f"pay-{n}" for n in range(1100)]
    mesh.lose(keys)
    *good, last = [row["id"] for row in lost_list(mesh)]
    head = "id,outcome,answer_status,answer_type,answer\n" + "".join(f"{one},done\n" for one in good)
    for row in (f"{last},paid", f"{last[:-1]},done", f"{good[0]},not-run", f"{last},not-run,,,receipt", f'{last},done,,,"cut sh',
                f"{last},done,99,,receipt", f'{last},done,,"a\nSet-Cookie: b",receipt', f"{last},done,,,{'x' * (2 << 20)}"):
        Path("filled.csv").write_text(head + row)
        assert mesh.ctl("ledger resolve-all filled.csv").code == 2, row[:100]
    assert len(lost_list(mesh)) == len(keys)


def test_a_copy_of_an_export_from_just_before_the_loss_frees_nothing():
    mesh = Mesh().up()
    require(mesh.ask(key="paid").status == 200, "the payment failed")
    Path("charged.csv").write_text("paid,500\n")
    mesh.lose(["charged"])
    os.utime("charged.csv")
    mesh.must("ledger lost > lost.txt")
    results = [mesh.ctl(f"ledger resolve-all {words}")
               for words in ("done charged.csv", "not-run lost.txt", "charged.csv --all-paths", "--service payments charged.csv")]
    assert states(mesh, ["charged"]) == ["lost"]
    assert all(result.code == 2 and "ledger lost --csv" in result.text for result in results), results


def test_an_old_list_does_not_resolve_a_later_attempt():
    mesh = Mesh().up()
    mesh.lose(["pay"])
    old = lost_list(mesh)
    require(resolve_all(mesh, {"pay": "not-run"}).code == 0, "the key was not freed")
    mesh.lose(["pay"])
    for outcome in ("not-run", "done"):
        save(old, {"pay": outcome}.get)
        result = mesh.ctl("ledger resolve-all filled.csv")
        assert result.code == 1 and "line 2: this id is not" in result.text
    assert states(mesh, ["pay"]) == ["lost"]
    assert resolve_all(mesh, {"pay": "not-run"}).code == 0
    assert states(mesh, ["pay"]) == ["freed"]
    assert mesh.ctl("ledger resolve-all filled.csv").code == 1
    assert states(mesh, ["pay"]) == ["200 replay"]


def test_a_list_frees_no_key_that_it_cannot_show():
    mesh, account = Mesh(extra=ACCOUNTS).up(), {"Account": "merchant-" * 60}
    mesh.lose(["m\xfcller"], headers={"Account": "A"})
    mesh.lose(["pay"], headers=account)
    assert resolve_all(mesh, {"m\ufffdller": "not-run", "pay": "not-run"}).code == 1
    assert len(lost_list(mesh)) == 2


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
    twins = [row["id"] for row in lost_list(mesh) if "after-1" in row["key"]]
    Path("filled.csv").write_text("id,outcome\n{},done\n{},not-run\n".format(*twins))
    assert mesh.ctl("ledger resolve-all filled.csv").code == 2
    assert resolve_all(mesh, {"before-1": "done", "after-1": "done", "before-2": "not-run", "after-2": "not-run"}).code == 0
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


def test_a_list_is_resolved_just_after_a_gateway_has_frozen():
    mesh = Mesh({"a": ["a1"], "b": ["b1"], "c": ["c1"]}).up()
    mesh.lose(["charged"])
    mesh.signal_all("c1", signal.SIGSTOP)
    assert resolve_all(mesh, {"charged": "done"}).code == 0


def test_a_key_is_not_freed_while_a_silent_gateway_may_send_it():
    mesh = Mesh({"a": ["a1"], "b": ["b1"], "c": ["c1"]}).up()
    require(mesh.ask(key="paid").status == 200, "the payment failed")
    for key in ("pay-1", "pay-2", "pay-3"):
        background(mesh.client_of("c1").ask, "/pay?delay=100", key)
    require(until(lambda: mesh.runs("pay-1") and mesh.runs("pay-2") and mesh.runs("pay-3"), 10), "the requests did not arrive")
    mesh.signal_all("c1", signal.SIGSTOP)
    require(until(lambda: mesh.ctl("ledger lost").text.count("pay-") == 3, 40), "the outcomes are not lost")
    assert "--stopped c1" in resolve_all(mesh, {"pay-2": "not-run"}).text
    assert "--stopped c1" in mesh.ctl("ledger resolve pay-1 not-run").text
    assert mesh.ctl("ledger lost").text.count("pay-") == 3
    os.rename("filled.csv", "early.csv")
    mesh.kill("c1")
    assert resolve_all(mesh, {"pay-3": "not-run"}, "--stopped c1").code == 0
    assert mesh.ctl("ledger resolve pay-1 not-run --stopped c1").code == 0
    mesh.start("c1")
    mesh.await_ready()
    assert "list it anew" in mesh.ctl("ledger resolve-all early.csv").text, "c1 might have woken and sent it before it ended"
    assert resolve_all(mesh, {"pay-2": "not-run"}).code == 0
    assert states(mesh, ["pay-1", "pay-2", "pay-3"]) == ["freed"] * 3


@pytest.mark.several_shards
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


def test_a_gateway_that_is_cut_off_does_not_replay_an_error_that_was_set_aside():
    mesh = Mesh({"a": ["a1"], "b": ["b1"], "c": ["c1"]}).up()
    near, far = mesh.client_of("a1"), mesh.client_of("c1")
    mesh.handle_with(lambda request: (request.read_body(), request.answer(502 if request.key and mesh.runs("pay") == 1 else 200)))
    require(far.ask(key="pay").status == 502 and near.ask(key="pay").label == "502 replay", "no error is stored")
    drop("c1", "ip saddr { %s }" % ", ".join(mesh.address[name] for name in ("a1", "b1", "c-1")))
    require(until(lambda: mesh.ctl("ledger resolve pay not-run").code == 0, 10), "the key was not freed")
    require(until(lambda: near.ask(key="pay").status == 200, 10), "the retry did not run")
    assert far.ask(key="pay").label in ("503 ledger_unavailable", "200 replay")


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
    assert "every account" in lost_list(mesh)[0]["note"]
    mesh.ctl("ledger resolve order-1 done --answer lost.csv --account B")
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
    assert "--stopped" in resolve_all(mesh, {"pay": "not-run"}).text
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


def test_a_long_account_is_listed_whole():
    mesh, account = Mesh(extra=ACCOUNTS).up(), "merchant-" * 20
    mesh.lose(["pay"], headers={"Account": account})
    assert [entry["account"] for entry in mesh.json("ledger lost")["lost"]] == [account]


def test_the_commands_find_a_request_that_followed_a_redirect():
    mesh, keys = Mesh().up(), ["charged", "unpaid", "by-hand"]
    require(all(mesh.ask("/old?status=307", key).status == 307 for key in keys), "no redirects came")
    mesh.lose(keys)
    assert mesh.must("ledger show by-hand").startswith("lost")
    mesh.must("ledger resolve by-hand not-run")
    assert resolve_all(mesh, {"charged": "done", "unpaid": "not-run"}).code == 0
    assert {mesh.ask("/old?status=307", key).label for key in keys} == {"307 replay"}
    assert states(mesh, keys) == ["done", "freed", "freed"]


def test_a_redirect_can_be_freed_after_its_follower():
    mesh = Mesh().up()
    require([mesh.ask(path, "pay").status for path in ("/old?status=307&to=/pay%3Fstatus=502", "/pay?status=502")] == [307, 502], "no 502 came")
    assert [mesh.must("ledger resolve pay not-run").partition(":")[0] for _ in range(2)] == ["answered", "unused"]
