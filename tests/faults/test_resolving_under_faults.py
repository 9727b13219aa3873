"""What an operator is told of lost outcomes, and what becomes of their resolutions, while gateways fail and return."""
import json
import threading
import time
from pathlib import Path

from rig.client import tally
from rig.mesh import Mesh, Service
from rig.network import add_host, cut, drop, heal, stop_dropping
from rig.shell import background, now, require, sh, spawn, until


def three_origins(**settings):
    return Mesh({"a": ["a1"], "b": ["b1"], "c": ["c1"]}, **settings).up()


def lost_keys(mesh):
    return sorted(entry.get("key", "?") for entry in mesh.json("ledger lost 2>/dev/null")["lost"])


def supply_receipt(mesh):
    Path("receipt").write_text("paid")
    return mesh.ctl("ledger resolve pay done --answer receipt --status 201")


def voter_state(mesh, name):
    return mesh.local(name).get("ledger", {}).get("voter")


def take_out(mesh, name):
    mesh.kill(name)
    time.sleep(4)  # until the others have its ranges and its clients


def lengthen_the_logs(mesh, chains=250):
    """A chain of redirects writes hundreds of records, so a voter that missed these needs some seconds to copy them."""
    def redirect(request):
        request.read_body()
        step = int(request.query.get("step", 8))
        request.answer(307, headers={"Location": f"/pay?step={step + 1}"}) if step < 8 else request.answer()
    with mesh.handling_with(redirect):
        for step in range(9):
            mesh.pay((f"chain-{n}" for n in range(chains)), f"/pay?step={step}")


def pay_after_an_error(mesh, status, first_body):
    """The key `pay` gets a stored error. While a1 is down, it is freed and paid."""
    client = mesh.client_of("b1")
    with mesh.handling_with(lambda request: (request.read_body(), request.answer(status if request.key else 200))):
        require(client.ask(key="pay", body=first_body).status == status, "no error came")
    time.sleep(1)
    take_out(mesh, "a1")
    lengthen_the_logs(mesh)
    mesh.must("ledger resolve pay not-run")
    require(client.ask(key="pay").label == "200", "the retry did not run")
    return client


def test_a_key_is_not_freed_while_the_replaced_host_of_its_gateway_may_send_it():
    mesh, body = three_origins(), b"x" * 800
    client = mesh.client_of("c1")
    drop("app-c", f"ip saddr {mesh.address['c1']} meta length gt 900")
    background(client.ask, "/pay", "pay", body)

    def is_queued():
        return any(int(line.split()[2]) > len(body) for line in sh("ss -Htn dport = :8080", "c1").splitlines())
    require(until(is_queued, 10), "the request is not on its way")
    cut("c1")
    stop_dropping("app-c")
    mesh.address["c1"] = "10.0.0.99"
    add_host("spare", mesh.address["c1"])
    mesh.init()
    mesh.reload("c-1", "a1", "b1", "s1")
    spawn("spare", f"{mesh.program} --config $PWD/profiles/c1 --state $PWD/state-spare --runtime /run/spare gateway", "spare")
    mesh.await_ready()
    require(until(lambda: lost_keys(mesh), 30) and mesh.runs("pay") == 0, "the request was not lost on its way")
    is_freed = mesh.ctl("ledger resolve pay not-run").code == 0
    mesh.client_of("a1").ask(key="pay", body=body)
    heal("c1")
    until(lambda: not is_queued(), 40)
    time.sleep(1)
    assert not is_freed and mesh.runs("pay") <= 1


def test_a_returning_voter_does_not_tell_a_paid_request_to_use_a_new_key():
    mesh = three_origins()
    client = pay_after_an_error(mesh, 400, b"amount=5,00")
    mesh.start("a1")
    retries, end = [], now() + 6
    while now() < end:
        retries.append(client.ask(key="pay"))
        time.sleep(0.01)
    assert set(tally(retries)) <= {"200 replay", "503 ledger_unavailable"}, tally(retries)
    mesh.await_ready()
    assert (client.ask(key="pay").label, mesh.runs("pay")) == ("200 replay", 2)


def test_resolve_does_not_replace_a_success_that_a_returning_voter_has_yet_to_copy():
    mesh = three_origins()
    pay_after_an_error(mesh, 502, b"amount=500")
    mesh.start("a1")
    until(lambda: supply_receipt(mesh).code == 0, 8, 0.01)
    mesh.await_service()
    retries = tally(mesh.ask(key="pay") for _ in range(100))
    assert retries == {"200 replay": 100}, retries
    assert mesh.runs("pay") == 2


def test_a_supplied_answer_outlives_the_gateway_that_took_the_command():
    mesh = three_origins()
    client = mesh.client_of("b1")
    require(client.ask("/pay?status=502", "pay").status == 502, "no error came")
    time.sleep(1)
    drop("a1", "ip daddr { %s, %s }" % (mesh.address["b1"], mesh.address["c1"]), "output")
    said = supply_receipt(mesh)
    take_out(mesh, "a1")
    require(until(lambda: client.ask("/pay?status=502", "pay").status != 503, 20), "the ledger has no majority")
    retry = client.ask("/pay?status=502", "pay")
    assert said.code != 0 or retry.label == "201 replay", retry.label
    assert mesh.runs("pay") == 1


def test_a_supplied_answer_is_not_displaced_by_the_error_that_a_cut_off_gateway_had():
    mesh, is_cut_off = three_origins(), threading.Event()
    near, far = mesh.client_of("a1"), mesh.client_of("c1")

    def charge_and_fail(request):
        request.read_body()
        request.answer(504 if request.key and is_cut_off.wait(60) else 200)
    mesh.handle_with(charge_and_fail)
    background(far.ask, "/pay", "pay")
    require(until(lambda: mesh.runs("pay"), 10), "the request did not arrive")
    for hook in ("input", "output"):
        drop("c1", "meta l4proto udp", hook)
    is_cut_off.set()
    require(until(lambda: mesh.ctl("ledger show pay").text.startswith("lost"), 40), "the outcome is not lost")
    require(supply_receipt(mesh).code == 0 and near.ask(key="pay").label == "201 replay", "the answer was not taken")
    stop_dropping("c1")
    mesh.await_service()
    time.sleep(3)
    retry = near.ask(key="pay")
    assert retry.label == "201 replay"
    assert mesh.runs("pay") == 1


def test_an_answer_that_is_supplied_amid_the_reloads_of_a_rename_is_replayed():
    mesh = three_origins(services=[Service("api")])
    mesh.services[0].name, mesh.extra = "payments", '[gateway.service.payments]\nformer_name = "api"\n'
    mesh.init()
    mesh.reload("c-1", "s1", "b1", "c1")
    time.sleep(2)
    require(mesh.client_of("b1").ask("/pay?status=502", "pay").status == 502, "no error came")
    time.sleep(1)
    said = supply_receipt(mesh)
    mesh.reload("a1")
    mesh.await_service()
    retry = mesh.ask("/pay?status=502", "pay")
    assert said.code != 0 and "reload the others" in said.text and retry.label == "502 replay"
    assert supply_receipt(mesh).code == 0 and mesh.ask("/pay?status=502", "pay").label == "201 replay"
    assert mesh.runs("pay") == 1


def test_the_list_of_lost_outcomes_is_whole_while_returning_gateways_copy():
    mesh, returning = Mesh({"a": ["a1", "a2"], "b": ["b1", "b2"], "c": ["c1", "c2"]}).up(), ["a2", "b2", "c2"]
    for name in returning:
        take_out(mesh, name)
    lengthen_the_logs(mesh, 450)
    mesh.lose(f"order-{n}" for n in range(100))
    mesh.start(*returning)
    until(lambda: all(voter_state(mesh, name) in ("merging", "voting") for name in returning), 20, 0.02)
    counts, end = [], now() + 8
    while now() < end:
        code, text = mesh.ctl("ledger lost")
        if code == 0 and "more outcomes may be lost" not in text:
            counts.append(text.count("order-"))
    assert set(counts) <= {100}, sorted(set(counts))
    mesh.await_ready()
    assert len(lost_keys(mesh)) == 100


def test_the_list_still_names_lost_keys_after_a_disk_was_full():
    mesh, keys = Mesh(extra="[ledger]\nretention_s = 300\n"), ["order-1", "order-2"]
    sh("mount -t tmpfs -o size=64m tmpfs state-a1")
    mesh.up().lose(keys)
    require(lost_keys(mesh) == keys, "the keys are not listed")
    sh("fallocate -l 61m state-a1/another-programs-log")
    time.sleep(15)  # the journal's file changes 32 times in a retention
    sh("rm state-a1/another-programs-log")
    mesh.await_service()
    listed = lost_keys(mesh)
    assert listed == keys
    assert tally(mesh.pay(keys)) == {"409 key_outcome_lost": 2}


def test_the_manuals_script_frees_no_equal_key_of_another_service():
    mesh = Mesh(services=[Service(), Service("refunds", 81)]).up()
    refund = "order-17"
    mesh.lose(["order-17"])
    require(mesh.client(service=1).ask("/refund?hang_up=1", refund).status == 502, "the outcome was not lost")
    time.sleep(0.5)
    Path("records.json").write_text(json.dumps({"": {refund: "not-run"}}))
    manual = (Path(__file__).parents[2] / "docs/operating/lost-outcomes.md").read_text()
    Path("fill.py").write_text(manual.partition("```python\n")[2].partition("```")[0])
    mesh.must("ledger lost --json > lost.json")
    sh("python3 fill.py refunds > filled.csv")
    assert mesh.json("ledger resolve-all filled.csv")["resolved"] == 1
    assert mesh.ask(key="order-17").label == "409 key_outcome_lost"
