"""A key that is resolved behind a redirect can be found only through that redirect."""
import csv
import time
from pathlib import Path
from urllib.parse import quote

import pytest
from test_edited_services import SHORT
from test_ledger_store import commits, flip
from test_moves_beside_batches import resolve_by_id
from test_rolling_upgrade import NEW, MixedMesh

from rig.mesh import Mesh
from rig.shell import now, require, until


@pytest.mark.sleeps
@pytest.mark.parametrize("way", ["direct", "redirected", "by_id"])
def test_a_resolved_payment_is_kept_for_a_whole_retention(way):
    mesh = Mesh(extra=SHORT).up()
    if way != "direct":
        require(mesh.ask("/start?status=307&to=/pay", "order").label == "307", "it was not redirected")
    mesh.lose(["order"])
    lost = now()
    time.sleep(200)
    resolve_by_id(mesh) if way == "by_id" else mesh.must("ledger resolve order done")
    time.sleep(lost + 320 - now())
    retry = mesh.ask(key="order").label
    runs = sum((receipt.key, receipt.path) == ("order", "/pay") for receipt in mesh.receipts)
    assert (retry, runs) == ("409 key_answer_withheld", 1)


def damage_notes(mesh):
    mesh.stop("a1")
    for journal in Path("state-a1/ledger/store").glob("journal-*"):
        for at, blobs, _ in commits(journal):
            if blobs > 400:
                flip(journal, at + blobs - 100)
    mesh.start("a1")
    require(until(lambda: mesh.ask(key="new").status == 200, 30), "the service did not resume")


def check_late_resolution(mesh, accounts, lost, wait):
    rows = [row | {"outcome": "done"} for row in csv.DictReader(mesh.must("ledger lost --csv").splitlines())]
    require(len(rows) == 2 and {row["key"].strip('"') for row in rows} & set(accounts) == {"long"}, rows)
    time.sleep(wait)
    with open("lost.csv", "w") as file:
        csv.writer(file).writerows([rows[0].keys(), *(row.values() for row in rows)])
    mesh.must("ledger resolve-all lost.csv")
    time.sleep(lost + 320 - now())
    retries = {key: mesh.ask(key=key, headers=account).label for key, account in accounts.items()}
    assert retries == dict.fromkeys(accounts, "409 key_answer_withheld")
    assert sum(receipt.key in accounts and receipt.path == "/pay" for receipt in mesh.receipts) == 2


@pytest.mark.sleeps
def test_so_is_one_whose_note_is_lost_or_lacks_part_of_its_account():
    mesh = Mesh(extra=SHORT + '\n[gateway.service.payments]\naccount_header = "Account"\n').up()
    accounts = {"damaged": {"Account": "m" * 400}, "long": {"Account": "m" * 600}}

    def lose_behind_a_redirect(key):
        require(mesh.ask("/start?status=307&to=/pay", key, headers=accounts[key]).label == "307", "it was not redirected")
        mesh.lose([key], headers=accounts[key])

    lose_behind_a_redirect("damaged")
    damage_notes(mesh)
    lose_behind_a_redirect("long")
    check_late_resolution(mesh, accounts, now(), wait=200)


@pytest.mark.sleeps
def test_so_is_one_that_the_last_release_stored_without_a_whole_note():
    mesh = MixedMesh(extra=SHORT + '\n[gateway.service.payments]\naccount_header = "Account"\n').up()
    accounts = {"damaged": {"Account": "m" * 400}, "long": {"Account": "m" * 600}}
    require(mesh.ask("/start?status=307&to=/pay", "damaged", headers=accounts["damaged"]).label == "307", "it was not redirected")
    mesh.lose(["damaged"], headers=accounts["damaged"])
    damage_notes(mesh)
    deadline = now() + 20  # the first key is ageing
    for batch in range(20):  # so that the log is read in several parts
        if now() < deadline:
            mesh.pay(f"other-{batch}-{n}" for n in range(250))
    second = "/second?status=307&to=/pay"
    for path in (f"/start?status=307&to={quote(second)}", second):
        require(mesh.ask(path, "long", headers=accounts["long"]).label == "307", "it was not redirected")
    mesh.lose(["long"], headers=accounts["long"])
    lost = now()
    mesh.install_program(NEW)
    for name in mesh.nodes():
        mesh.upgrade(name, in_place=False)
    check_late_resolution(mesh, accounts, lost, wait=60)
