"""What each release stored opens whole. `released/` has the disks of a mesh that ran that release.

To add one: PYTEST_ADDOPTS="-o python_functions=record" SEAWALL_BIN=/its/bin tests/faults/run test_upgrades.py::record
To time an upgrade: PYTEST_ADDOPTS="-o python_functions=measure" OLD_SEAWALL=/its/bin/seawall tests/faults/run test_upgrades.py
"""
import json
import os
import time
from collections import Counter
from pathlib import Path

import pytest

from rig.client import ANONYMOUS
from rig.mesh import Mesh
from rig.network import link
from rig.shell import BIN, background, now, require, sh, together, until

RELEASED = Path(__file__).parent / "released"
VERSIONS = ["0.1.0", "0.2.0", "0.3.0", "0.4.0", "0.5.0"]
PAID = [f"paid-{n}" for n in range(100)]
LOST = [f"lost-{n}" for n in range(10)]
BLOCKED = "100.80.0.77"
BLOCKED_PATH = "/v1/tokens"


def make_mesh():
    return Mesh({"a": ["a1"], "b": ["b1"], "c": ["c1"]}, controllers=3, sites={"s1": [link(1)], "s2": [link(2)]})


def rules_in(backup):
    return sorted(line for line in Path(backup).read_text().splitlines() if "100.8" in line)


def leave_unread_for_a_while(mesh):
    """A gateway that has told other nodes of such a request notes its run in `settled-runs` as it stops."""
    require(mesh.client_of("a1").ask_once("/pay?delay=4").status == 200, "the slow request failed")


def record():
    mesh = make_mesh().up()
    answers = mesh.pay(PAID)
    require(all(answer.status == 200 for answer in answers), "a payment failed")
    Path("answers.json").write_text(json.dumps([answer.body.decode() for answer in answers]))
    mesh.lose(LOST)
    leave_unread_for_a_while(mesh)
    mesh.router.flood(200, 10, 8).wait()
    time.sleep(70)  # until the attack is over
    Path("attack.json").write_text(mesh.must("--json attacks 1"))
    Path("feed.txt").write_text("".join(f"100.81.{n}.0/24\n" for n in range(0, 200, 2)))
    for words in (f"rules add drop {BLOCKED}", "rules sync feed feed.txt drop", "rules add --list protected allow 100.82.0.0/24",
                  f"rules add drop requests path {BLOCKED_PATH}", "drain s2", "steering mode advise", "rules backup rules.txt", "steering export plan.json"):
        mesh.must(words)
    time.sleep(8)
    for name in reversed(mesh.nodes()):
        mesh.stop(name)
    version = mesh.must("--version").split()[1]
    sh(f"tar --sparse -cJf {RELEASED}/{version}.tar.xz profiles state-* answers.json attack.json rules.txt plan.json")


def measure_downtime():
    """Follows the changelog's steps while 50 payments a second arrive, each on a new connection."""
    mesh = make_mesh()
    mesh.program = os.environ["OLD_SEAWALL"]
    mesh.up()
    first = mesh.pay(PAID)
    idle = [mesh.client() for _ in range(30)]
    require(all(client.ask().status == 200 for client in idle), "the old mesh does not serve")
    served = []

    def pay(n):
        if mesh.ask(key=f"live-{n}", timeout=1).status == 200:
            served.append(now())

    def keep_paying(since):
        for n in range(50 * 900):
            time.sleep(max(0, since + n / 50 - now()))
            background(pay, n)
    background(keep_paying, now())
    mesh.program = BIN / "seawall"
    mesh.init()
    together(mesh.install, mesh.nodes())
    time.sleep(3)
    began = now()
    for names in (list(mesh.sites), mesh.gateways(), mesh.controllers):
        together(mesh.stop, names)
        print(f"{now() - began:.1f} s: stopped", *names)
    mesh.start(*mesh.nodes())
    mesh.await_service()
    time.sleep(5)
    gap, back = max((later - earlier, later) for earlier, later in zip(served, served[1:]))
    print(f"{back - began:.1f} s: a payment is served, after {gap:.1f} s without;",
          f"{(served[-1] - served[0]) - len(served) / 50:.1f} s worth of payments failed in all")
    mesh.pay(PAID)
    assert {answer.status for answer in first} == {200}
    assert max(Counter(receipt.key for receipt in mesh.receipts if receipt.key).values()) == 1


def steering_of(mesh):
    steering = mesh.json("steering")
    return steering["mode"], [site["name"] for site in steering["sites"] if site["drained"]]


def vouch_for_copies(mesh, version):
    """From 0.5.0 on, unpacked disks show that they are copies. The ledger then waits for the operator's word."""
    if version not in VERSIONS[:4]:
        require(until(lambda: "may be an old copy" in mesh.ctl("ledger status").text, 60), "the copies were trusted")
        require(until(lambda: mesh.ctl("ledger force-change").code == 0, 60, 1), "the ledger took no word")


@pytest.mark.parametrize("version", VERSIONS)
def test_the_disks_of_a_release_open_whole(version):
    mesh = make_mesh()
    sh(f"tar -xf {RELEASED}/{version}.tar.xz")
    mesh.init()
    mesh.router.start()
    mesh.start(*mesh.nodes())
    vouch_for_copies(mesh, version)
    mesh.await_service()

    # Up to 0.3.0 these were paid without a credential, and no address was recorded.
    was_anonymous = version in VERSIONS[:3]
    assert {answer.label for answer in mesh.pay(PAID, headers=ANONYMOUS)} == {"409 key_in_use"}
    if was_anonymous:
        mesh.extra = '[gateway.service.payments]\ncredential_headers = "Idempotency-Key"\n'
        mesh.init()
        mesh.reload()
        mesh.await_service()
    repeats = mesh.pay(PAID, headers=ANONYMOUS if was_anonymous else ())
    if version == "0.1.0":  # its answers do not record who asked
        assert {answer.status for answer in repeats} == {409}
    else:
        assert [answer.body.decode() for answer in repeats] == json.loads(Path("answers.json").read_text())
    assert {answer.label for answer in mesh.pay(LOST)} == {"409 key_outcome_lost"}
    assert not any(mesh.runs(key) for key in PAID + LOST)
    assert len(mesh.json("ledger lost")["lost"]) == len(LOST)
    mesh.must(f"ledger resolve {LOST[0]} not-run")
    assert [answer.label for answer in mesh.pay([LOST[0], "new"])] == ["200", "200"]

    mesh.must("rules backup now.txt")
    assert len(rules_in("now.txt")) == 102 and rules_in("now.txt") == rules_in("rules.txt")
    assert mesh.client(BLOCKED).ask(timeout=2).status == 0
    assert until(lambda: steering_of(mesh) == ("advise", ["s2"]), 10)


@pytest.mark.parametrize("version", VERSIONS[3:])
def test_the_attack_reports_request_rules_and_settled_runs_of_a_release_open_whole(version):
    mesh = make_mesh()
    sh(f"tar -xf {RELEASED}/{version}.tar.xz")
    report, settled = json.loads(Path("attack.json").read_text()), Path("state-a1/settled-runs").read_text().split()
    mesh.init()
    mesh.start("a1")
    assert until(lambda: BLOCKED_PATH in json.dumps(mesh.local("a1", "/v1/request-rules")), 20), "with no controller, it lacks its request rule"
    mesh.router.start()
    mesh.start(*(name for name in mesh.nodes() if name != "a1"))
    vouch_for_copies(mesh, version)
    mesh.await_service()
    assert mesh.json("attacks 1").items() >= report.items()
    assert mesh.ask(BLOCKED_PATH).label == "403 blocked"
    leave_unread_for_a_while(mesh)
    mesh.stop("a1")
    assert Path("state-a1/settled-runs").read_text().split()[:-1] == settled


@pytest.mark.parametrize("version", VERSIONS)
def test_a_ledger_key_that_is_replaced_in_the_upgrade_waits_for_force(version):
    mesh = make_mesh()
    sh(f"tar -xf {RELEASED}/{version}.tar.xz")
    Path("profiles/.authority/ledger.key").write_text("5e" * 32)
    mesh.init()
    mesh.router.start()
    mesh.start(*mesh.nodes())
    assert until(lambda: mesh.ctl("ledger status").text.count("refuses keyed requests") == 3, 40)
    require(until(lambda: mesh.ask(timeout=2).status == 200, 30), "the service did not start")
    assert {answer.status for answer in mesh.pay(PAID[:8])} == {503}
    assert until(lambda: mesh.ctl("ledger force-keys").code == 0, 20)
    vouch_for_copies(mesh, version)
    assert until(lambda: mesh.ask(key="new").status == 200, 20)


@pytest.mark.parametrize("emptied", [[], ["a1"]], ids=["whole", "one_new_disk"])
def test_an_upgrade_with_new_profiles_runs_no_key_twice(emptied):
    mesh = make_mesh()
    sh(f"tar -xf {RELEASED}/0.2.0.tar.xz; rm -r profiles")
    for name in emptied:
        sh(f"rm -r state-{name}/*")
    mesh.init()
    mesh.router.start()
    mesh.start(*mesh.nodes())
    require(until(lambda: mesh.ask(timeout=2).status == 200, 60), "the service did not start")
    assert not until(lambda: any(answer.status == 200 for answer in mesh.pay(PAID[:8])), 5)
    assert until(lambda: "its ledger.key is not the one" in mesh.ctl("ledger status").text, 20)


def upgraded_without_answers(secret=None, has_note=False):
    """The first journal has one claim's note, and the second all other notes and answers."""
    mesh = make_mesh()
    sh(f"tar -xf {RELEASED}/0.2.0.tar.xz")
    journals = list(Path().glob("state-*/ledger/store/journal-*" + ("2" if has_note else "[12]")))
    if secret:
        Path("profiles/.authority/ledger.key").write_text(secret)
    last_commits = {note: note.read_bytes() for note in Path().glob("state-*/ledger/store/last-commit")}
    mesh.init()
    mesh.start(*mesh.gateways())
    require(until(lambda: all(note.read_bytes() != old for note, old in last_commits.items()), 30), "no later journal has a commit")
    require(until(lambda: all(len(list(one.parent.glob("records-*"))) > 1 for one in journals), 30), "the keys were not archived")
    require(until(lambda: all(map(mesh.local, mesh.gateways())), 30), "the gateways did not start")
    mesh.kill(*mesh.gateways())
    for journal in journals:
        journal.write_bytes(b"")  # as when the answers have expired
    mesh.router.start()
    mesh.start(*mesh.nodes())
    require(until(lambda: mesh.ask(timeout=2).status == 200, 60), "the service did not start")
    return mesh


def test_a_ledger_key_that_is_replaced_in_the_upgrade_is_noticed_without_answers():
    mesh = upgraded_without_answers("5e" * 32)
    assert not until(lambda: any(answer.status == 200 for answer in mesh.pay(PAID[:8])), 5)
    assert until(lambda: mesh.ctl("ledger status").text.count("nothing shows") == 3, 20)
    assert "proof of its ledger.key" in mesh.ctl("status").text
    assert "may not be the one" in mesh.ctl(f"ledger show {PAID[0]}").text
    assert mesh.ask(key="new").label == "503 ledger_unavailable"
    mesh.must("ledger force-keys")
    assert until(lambda: mesh.ask(key="new").status == 200, 20)


def test_a_claims_note_tells_whether_the_ledger_key_was_replaced_in_an_upgrade():
    mesh = upgraded_without_answers("5e" * 32, has_note=True)
    assert not until(lambda: any(answer.status == 200 for answer in mesh.pay(PAID[:8])), 5)
    assert until(lambda: "its ledger.key is not the one" in mesh.ctl("ledger status").text, 20)
    mesh.kill(*mesh.gateways())
    for name in mesh.gateways():
        sh(f"tar -xOf {RELEASED}/0.2.0.tar.xz profiles/{name}/ledger.key > etc-{name}/ledger.key")
    mesh.start(*mesh.gateways())
    assert until(lambda: mesh.ask(key="new", timeout=4).status == 200, 30)


@pytest.mark.parametrize("proof", ["retry", "show"])
def test_a_stored_key_proves_the_ledger_key_in_an_upgrade_without_answers(proof):
    mesh = upgraded_without_answers()
    assert until(lambda: mesh.ctl("ledger status").text.count("nothing shows") == 3, 20)
    mesh.ask(key=PAID[0]) if proof == "retry" else mesh.must(f"ledger show {PAID[0]}")
    assert mesh.ctl("status --wait 20").code == 0
    assert mesh.ask(key="new").status == 200
    assert {answer.status for answer in mesh.pay(PAID[:8])} == {409}


@pytest.mark.sleeps
def test_an_upgrade_without_answers_takes_keys_once_the_old_ones_have_expired():
    mesh = upgraded_without_answers("5e" * 32)
    mesh.extra = "[ledger]\nretention_s = 300\n"
    mesh.init()
    mesh.reload()
    assert not until(lambda: mesh.ask(key="new").status == 200, 200, 2)
    assert until(lambda: mesh.ask(key="new").status == 200, 150, 2)


@pytest.mark.parametrize("damaged", [["a1"], ["a1", "b1", "c1"]], ids=["one", "all"])
def test_damaged_stores_of_0_1_0_let_no_key_run_twice(damaged):
    mesh = make_mesh()
    sh(f"tar -xf {RELEASED}/0.1.0.tar.xz")
    for name in damaged:
        sh(f"truncate -s 20 state-{name}/ledger/MANIFEST-*")
    mesh.init()
    mesh.router.start()
    mesh.start(*mesh.nodes())
    require(until(lambda: mesh.ask().status == 200, 60), "the service did not start")
    if len(damaged) > 1:
        assert until(lambda: "too many disks" in mesh.ctl("ledger status").text, 20)
        assert {answer.status for answer in mesh.pay(PAID[:8])} == {503}
        mesh.must("ledger force-change")
    assert until(lambda: mesh.ask(key="new").status == 200, 30)
    if len(damaged) == 1:
        assert {answer.status for answer in mesh.pay(PAID)} == {409}


@pytest.mark.parametrize("version", VERSIONS)
def test_the_backups_of_a_release_restore_whole(version):
    mesh = make_mesh().up()
    sh(f"tar -xf {RELEASED}/{version}.tar.xz rules.txt plan.json")
    for words in ("rules restore rules.txt", "steering import plan.json", "rules backup now.txt"):
        mesh.must(words)
    assert len(rules_in("now.txt")) == 102 and rules_in("now.txt") == rules_in("rules.txt")
    assert until(lambda: steering_of(mesh) == ("advise", ["s2"]), 10)
