"""The ledger under large replays, and with disks that are damaged, lost or full."""
import glob
import os
import shutil
import signal
import threading
import time
from pathlib import Path

import pytest

from rig.application import pay
from rig.client import tally
from rig.mesh import Mesh
from rig.shell import require, sh, together, until

THREE = {"a": ["a1"], "b": ["b1"], "c": ["c1"]}
BEFORE_VERSION = b"\x01\x02\x08"  # in a roster
QUICK_STOP = "[gateway]\ndrain_s = 1\n"


def paid(mesh, count, path="/pay", prefix="pay"):
    keys = [f"{prefix}-{n}" for n in range(count)]
    answers = mesh.pay(keys, path)
    require(tally(answers) == {"200": count}, tally(answers))
    time.sleep(1)
    return keys


def largest(gateway, kind):
    return Path(max(glob.glob(f"state-{gateway}/ledger/store/{kind}-*"), key=os.path.getsize))


def flip(file, offset):
    with file.open("r+b") as out:
        byte = os.pread(out.fileno(), 1, offset)[0]
        os.pwrite(out.fileno(), bytes([byte ^ 1]), offset)


def commits(journal):
    """The offset of each, the size of its blobs and the number of its records."""
    data, at = journal.read_bytes(), 0
    while data[at:at + 4] == b"swlj":
        size, blobs, records = (int.from_bytes(data[at + field:at + field + 4], "little") for field in (4, 20, 24))
        yield at, blobs, records
        at += size


def await_refusal(mesh):
    return until(lambda: "too many disks have lost keys" in mesh.ctl("ledger status")[1], 30)


def test_many_repeats_of_large_answers_at_once_are_all_replayed():
    mesh = Mesh(THREE).up()
    path = "/pay?size=1000000"
    keys = paid(mesh, 4, path)
    clients = [mesh.client() for _ in range(300)]
    for client in clients:
        client.connect()
    labels = []

    def repeat(n):
        for _ in range(10):  # on few cores, some are told to come again
            answer = clients[n].ask(path, keys[n % 4], timeout=30)
            if answer.label not in ("409 key_running", "503 ledger_unavailable"):
                break
        labels.append(answer.label)
    for name in mesh.gateways():  # so that the repeats arrive together
        mesh.signal_all(name, signal.SIGSTOP)
    threading.Timer(0.7, lambda: [mesh.signal_all(name, signal.SIGCONT) for name in mesh.gateways()]).start()
    together(repeat, range(len(clients)))
    assert all(mesh.processes[name].poll() is None for name in mesh.gateways())
    assert set(labels) == {"200 replay"}


def test_a_lone_gateway_that_has_lost_its_disk_refuses_keys_until_forced():
    mesh = Mesh().up()
    keys = paid(mesh, 8)
    mesh.kill("a1", wipe=True)
    mesh.start("a1")
    require(until(lambda: mesh.ask("/", method="GET", timeout=2).status == 200, 40), "it did not come back")
    time.sleep(3)
    assert tally(mesh.pay(keys)) == {"503 ledger_unavailable": 8}
    assert await_refusal(mesh)
    assert all(mesh.runs(key) == 1 for key in keys)
    mesh.must("ledger force-change")
    assert until(lambda: mesh.ask(key="new").status == 200, 20)


def snapshot(mesh, name):
    mesh.signal_all(name, signal.SIGSTOP)
    sh(f"cp -a state-{name} snapshot-{name}")
    mesh.signal_all(name, signal.SIGCONT)
    mesh.await_service()


def restore(mesh, name):
    mesh.kill(name, wipe=True)
    shutil.move(f"snapshot-{name}", f"state-{name}")


def assert_refused_until_forced(mesh, keys):
    require(until(lambda: mesh.ask("/", method="GET", timeout=2).status == 200, 60), "it did not come back")
    time.sleep(3)
    mesh.pay(keys)
    assert all(mesh.runs(key) == 1 for key in keys)
    assert await_refusal(mesh)
    mesh.must("ledger force-change")
    assert until(lambda: mesh.ask(key="new").status == 200, 20)


@pytest.mark.several_shards
def test_a_lone_gateway_on_a_snapshot_of_its_disk_runs_no_key_twice():
    mesh = Mesh().up()
    snapshot(mesh, "a1")
    keys = paid(mesh, 8)
    restore(mesh, "a1")
    mesh.start("a1")
    assert_refused_until_forced(mesh, keys)
    mesh.kill("a1")
    mesh.start("a1")
    assert until(lambda: mesh.ask(key="new").label == "200 replay" and mesh.ask(key="newer").status == 200, 30)


def test_a_site_knows_of_a_snapshot_that_the_controller_has_missed():
    mesh = Mesh().up()
    snapshot(mesh, "a1")
    mesh.kill("c-1")
    require(mesh.ask(key="pay").status == 200, "the payment failed")
    restore(mesh, "a1")
    mesh.start("a1", "c-1")
    assert_refused_until_forced(mesh, ["pay"])


def test_a_snapshot_is_known_after_every_node_has_died():
    mesh = Mesh().up()
    snapshot(mesh, "a1")
    keys = paid(mesh, 8)
    require(until(lambda: os.path.exists("state-c-1/ledger-reach"), 10), "the controller has noted nothing")
    mesh.kill("c-1", "s1")
    restore(mesh, "a1")
    mesh.start(*mesh.nodes())
    assert_refused_until_forced(mesh, keys)


def test_a_wholly_new_set_of_nodes_runs_no_key_twice():
    mesh = Mesh().up()
    keys = paid(mesh, 8)
    mesh.kill("a1", "c-1")
    mesh.origins, mesh.controllers = {"a": ["a2"]}, ["c-2"]
    mesh.init()
    mesh.start("a2", "c-2")
    mesh.found_again()
    mesh.reload("s1")
    require(until(lambda: mesh.ctl("rules resume").code == 0, 30), "the rules did not resume")
    assert_refused_until_forced(mesh, keys)


def test_rules_resume_on_new_nodes_is_final_before_the_site_has_reported():
    mesh = Mesh().up()
    mesh.kill("a1", "c-1")
    mesh.origins, mesh.controllers = {"a": ["a2"]}, ["c-2"]
    mesh.init()
    mesh.start("a2", "c-2")
    mesh.found_again()
    mesh.must("rules resume")
    mesh.reload("s1")
    assert until(lambda: mesh.ask(timeout=2).status == 200, 60)


def test_a_mesh_whose_sites_are_new_too_runs_no_key_twice():
    mesh = Mesh().up()
    keys = paid(mesh, 1)
    mesh.kill("a1", "c-1")
    mesh.stop("s1")
    sh("rm -r state-*")
    mesh.start(*mesh.nodes())
    mesh.found_again()
    mesh.must("rules resume")
    require(until(lambda: mesh.ask().status == 200, 30), "the service did not start")
    assert not until(lambda: mesh.ask(key=keys[0]).status == 200, 5)


def test_the_last_voter_takes_back_the_answers_that_it_had_lost():
    mesh = Mesh({"a": ["a1", "a2"]}, extra=QUICK_STOP).up()
    keys = paid(mesh, 50)
    journal = largest("a1", "journal")
    mesh.restart("a1")  # its keys go from that journal to a file of records
    mesh.await_service()
    journal.write_bytes(b"")
    mesh.stop("a2")
    mesh.origins["a"] = ["a1"]
    mesh.init()
    mesh.reload()
    mesh.await_service()
    require(until(lambda: mesh.json("ledger status")["moving_ranges"] == 0, 30), "the ledger did not settle")
    assert tally(mesh.pay(keys)) == {"200 replay": 50}


def test_one_of_three_voters_takes_back_the_answers_that_it_had_lost():
    mesh = Mesh(THREE, extra=QUICK_STOP).up()
    keys = paid(mesh, 20)
    journal = largest("a1", "journal")
    mesh.restart("a1")
    mesh.await_service()
    journal.write_bytes(b"")
    mesh.restart("a1")
    mesh.await_ready()
    client = mesh.client_of("a1")
    mesh.kill("b1", "c1")
    assert all(client.ask(key=key).label == "200 replay" for key in keys)


def test_one_of_three_voters_takes_back_a_single_damaged_answer():
    mesh = Mesh(THREE, extra=QUICK_STOP).up()
    keys = paid(mesh, 1, "/pay?size=12000", "big")
    paid(mesh, 3000)
    mesh.stop("a1")
    journal = largest("a1", "journal")
    flip(journal, next(at for at, blobs, _ in commits(journal) if blobs > 12000) + 6000)
    mesh.start("a1")
    mesh.await_ready()
    client = mesh.client_of("a1")
    mesh.kill("b1", "c1")
    repeat = client.ask("/pay?size=12000", keys[0])
    assert repeat.label == "200 replay"
    assert mesh.runs(keys[0]) == 1


def test_a_damaged_answer_costs_a_lone_gateway_only_that_answer():
    mesh = Mesh(extra=QUICK_STOP).up()
    paid(mesh, 1, "/pay?size=12000", "big")
    keys = paid(mesh, 50)
    mesh.stop("a1")
    journal = largest("a1", "journal")
    flip(journal, next(at for at, blobs, _ in commits(journal) if blobs > 12000) + 6000)
    mesh.start("a1")
    assert until(lambda: mesh.ask(key="new").status == 200, 30)
    assert mesh.ask("/pay?size=12000", "big-0").label == "409 key_answer_withheld"
    assert tally(mesh.pay(keys)) == {"200 replay": 50}


def test_a_payment_is_found_when_the_answer_of_its_redirect_is_gone():
    mesh = Mesh(extra=QUICK_STOP).up()
    require(mesh.ask("/old?status=307&size=12000", "pay").status == 307, "no redirect came")
    require(mesh.ask(key="pay").status == 200, "the payment failed")
    paid(mesh, 10)
    mesh.stop("a1")
    journal = largest("a1", "journal")
    flip(journal, next(at for at, blobs, _ in commits(journal) if blobs > 12000) + 6000)
    mesh.start("a1")
    require(until(lambda: mesh.ask(key="new").status == 200, 30), "the service did not resume")
    require(mesh.ask("/old?status=307&size=12000", "pay").label == "409 key_answer_withheld", "the answer is not gone")
    assert mesh.ask(key="pay").label in ("200 replay", "409 key_answer_withheld")  # the two may share a commit
    assert mesh.ask("/other", "pay").label == "409 key_answer_withheld"


def test_a_changed_retry_does_not_run_when_the_first_answer_of_its_chain_is_gone():
    mesh, first = Mesh(extra=QUICK_STOP).up(), "/pay?status=307&size=12000&to=/session"
    require(mesh.ask(first, "pay").status == 307, "no redirect came")
    paid(mesh, 10)
    mesh.handle_with(lambda request: (request.read_body(), request.answer(307 if request.key else 200, b"", {"Location": first})))
    require(mesh.ask("/session", "pay").label == "307", "no second redirect came")
    mesh.handle_with(pay)
    paid(mesh, 10, prefix="later")
    mesh.stop("a1")
    journal = largest("a1", "journal")
    flip(journal, next(at for at, blobs, _ in commits(journal) if blobs > 12000) + 6000)
    mesh.start("a1")
    require(until(lambda: mesh.ask(key="new").status == 200, 30), "the service did not resume")
    require([mesh.ask(path, "pay").status for path in (first, "/session")] == [409, 307], "not just the first answer is gone")
    assert mesh.ask(first, "pay", body=b"amount=500&try=2").label == "409 key_answer_withheld"
    assert mesh.runs("pay") == 2


def test_a_damaged_commit_costs_no_later_one():
    mesh = Mesh(extra=QUICK_STOP).up()
    paid(mesh, 1, prefix="first")
    keys = paid(mesh, 50)
    mesh.stop("a1")
    journal = largest("a1", "journal")
    at, blobs, _ = next(commit for commit in commits(journal) if commit[2] > 0)
    flip(journal, at + 64 + blobs + 4)
    mesh.start("a1")
    assert await_refusal(mesh)
    mesh.must("ledger force-change")
    assert until(lambda: mesh.ask(key="new").status == 200, 30)
    assert tally(mesh.pay(keys)) == {"200 replay": 50}


@pytest.mark.parametrize("has_journals", [True, False])
def test_two_voters_with_a_damaged_key_each_forget_none_while_the_third_is_down(has_journals):
    mesh = Mesh(THREE, extra=QUICK_STOP).up()
    keys = paid(mesh, 100)
    for name in ("a1", "b1"):  # their keys go from memory to a file of records
        journal = largest(name, "journal")
        mesh.restart(name)
        mesh.await_service()
        if not has_journals:
            journal.write_bytes(b"")
    mesh.kill("c1")
    require(until(lambda: mesh.json("ledger status")["moving_ranges"] == 0, 30), "the ledger did not settle")
    damaged = set()
    for name in ("a1", "b1"):
        file = largest(name, "records")
        data = file.read_bytes()
        key = next(key for at in range(0, len(data), 96) if (key := data[at:at + 16]) not in damaged)
        damaged.add(key)
        flip(file, data.rfind(key) + 40)
    for _ in range(2):
        labels = tally(mesh.pay(keys))
        time.sleep(3)
    assert all(mesh.runs(key) == 1 for key in keys)
    if has_journals:  # or else the answers have gone with them
        assert labels == {"200 replay": 100}
    assert until(lambda: mesh.ask(key="new").status == 200, 20)


def test_keys_are_taken_when_the_controller_dies_while_one_of_two_gateways_drains():
    mesh = Mesh({"a": ["a1", "a2"]}, extra="[gateway]\ndrain_s = 120\n").up()
    idle = mesh.client_of("a1")
    mesh.processes["a1"].terminate()
    time.sleep(3)
    mesh.kill("c-1")
    served = until(lambda: tally(mesh.pay(f"{time.time()}-{n}" for n in range(8))) == {"200": 8}, 15)
    require(not idle.was_closed(), "the drain ended")
    assert served


def test_the_controller_may_restart_as_soon_as_one_of_two_gateways_has_stopped():
    mesh = Mesh({"a": ["a1", "a2"]}, extra=QUICK_STOP).up()
    mesh.stop("a1")
    mesh.restart("c-1")
    assert until(lambda: mesh.ask(key=f"{time.time()}", timeout=4).status == 200, 40)


def test_a_new_mesh_takes_keys_on_a_disk_that_a_trial_has_left():
    mesh = Mesh().up()
    paid(mesh, 8)
    mesh.stop("s1")
    mesh.kill("a1", "c-1")
    sh("mv state-a1/ledger used; rm -r profiles etc-* state-*/*; mv used state-a1/ledger")
    mesh.init()
    mesh.start(*mesh.nodes())
    require(until(lambda: mesh.local("a1").get("ledger", {}).get("voter") == "voting", 40), "the ledger did not begin")
    time.sleep(2)  # for the keepers to write down what they have heard
    mesh.restart("c-1")
    mesh.ctl("status --wait 15")
    assert not until(lambda: mesh.json("ledger status")["stuck_ranges"], 3)
    # Only the operator knows that it was a trial, and not this service before its profiles were lost.
    assert mesh.ask(key="new").label == "503 ledger_unavailable" and "a1 lacks the ledger.key" in mesh.must("status")
    assert "ledger force-keys" in mesh.log("a1")
    mesh.must("ledger force-keys")
    assert until(lambda: mesh.ask(key="new").status == 200, 20)


def test_a_disk_from_another_mesh_does_not_stop_the_ledger():
    mesh = Mesh(dict(THREE)).up()
    for name in ("b1", "c1", "b1"):  # so that its roster has the higher version
        mesh.kill(name)
        mesh.start(name)
        mesh.await_ready()
    mesh.kill(*mesh.gateways(), *mesh.controllers)
    mesh.stop("s1")
    shutil.move("state-a1", "used")
    sh("rm -r profiles etc-* state-*")
    mesh.init()
    mesh.start(*mesh.nodes())
    mesh.await_service()
    keys = paid(mesh, 50)
    mesh.origins["a"] = ["a1", "a2"]
    mesh.init()
    mesh.reload(*(name for name in mesh.nodes() if name != "a2"))
    sh("cp -a used/. state-a2/")
    mesh.start("a2")
    time.sleep(8)
    assert until(lambda: tally(mesh.pay(keys)) == {"200 replay": 50}, 20)
    assert tally(mesh.pay(f"new-{n}" for n in range(24))) == {"200": 24}


def roster_version(gateway):
    return Path(f"state-{gateway}/ledger-roster").read_bytes().partition(BEFORE_VERSION)[2][0]


def test_a_disk_that_0_2_0_wrote_in_another_mesh_does_not_stop_the_ledger():
    mesh = Mesh({"a": ["a1"], "b": ["b1"], "d": ["d1"]}).up()
    keys = paid(mesh, 50)
    mesh.kill("b1")
    require(until(lambda: not mesh.pids("b1"), 10), "b1 lives on")
    sh(f"rm -r state-b1; tar -xf {Path(__file__).parent}/released/0.2.0.tar.xz state-b1/ledger state-b1/ledger-roster")
    with open("state-b1/ledger-roster", "ab") as file:
        file.write(b"\x08\x7e")  # its version, as after a longer life
    mesh.start("b1")
    assert until(lambda: mesh.local("b1").get("ledger", {}).get("state") == "ready", 30)
    assert roster_version("a1") < 0x40
    assert mesh.ctl("status --wait 30").code == 0
    assert tally(mesh.pay(keys)) == {"200 replay": 50}
    assert tally(mesh.pay(f"new-{n}" for n in range(24))) == {"200": 24}


def test_a_bad_bit_in_a_gateways_roster_is_not_believed():
    mesh = Mesh(THREE).up()
    keys = paid(mesh, 50)
    mesh.kill("b1")
    require(until(lambda: not mesh.pids("b1"), 10), "b1 lives on")
    file = Path("state-b1/ledger-roster")
    data = bytearray(file.read_bytes())
    data[data.index(BEFORE_VERSION) + 3] |= 0x40
    file.write_bytes(data)
    mesh.start("b1")
    mesh.await_ready()
    assert roster_version("a1") < 0x40
    assert tally(mesh.pay(keys)) == {"200 replay": 50}


def test_status_does_not_pass_while_a_change_of_voters_is_held_back():
    mesh = Mesh(dict(THREE), extra=QUICK_STOP).up()
    mesh.stop("c1")
    del mesh.origins["c"]
    mesh.init()
    mesh.reload(*(name for name in mesh.nodes() if name != "a1"))
    require(until(lambda: "HELD BACK" in mesh.ctl("ledger status")[1], 20), "the change was not held back")
    code, text = mesh.ctl("status --wait 10")
    assert code != 0 and "a1 has another mesh.toml" in text
    mesh.reload("a1")
    mesh.await_ready()


def test_a_full_voter_keeps_its_reserve_while_clients_go_on_sending():
    mesh = Mesh(extra=QUICK_STOP)
    sh("mkdir -p state-a1/ledger; mount -t tmpfs -o size=4m tmpfs state-a1/ledger")
    mesh.up()
    keys = paid(mesh, 8)
    free = os.statvfs("state-a1/ledger")
    os.mkdir("state-a1/ledger/other")
    Path("state-a1/ledger/other/filler").write_bytes(bytes(free.f_bavail * free.f_frsize - 200_000))
    for round_number in range(12):
        together(lambda n, r=round_number: mesh.ask(key=f"refused-{r}-{n}"), range(200))
    mesh.restart("a1")
    assert until(lambda: mesh.local("a1").get("ledger", {}).get("voter") == "full", 20)
    assert all(mesh.runs(key) == 1 for key in keys)
