"""A key that is resolved behind a redirect can be found only through that redirect."""
import csv
import time
from pathlib import Path

import pytest
from test_edited_services import SHORT
from test_ledger_store import commits, flip
from test_moves_beside_batches import resolve_by_id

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


@pytest.mark.sleeps
def test_so_is_one_whose_note_is_lost_or_lacks_part_of_its_account():
    mesh = Mesh(extra=SHORT + '\n[gateway.service.payments]\naccount_header = "Account"\n').up()
    accounts = {"damaged": {"Account": "m" * 400}, "long": {"Account": "m" * 600}}

    def lose_behind_a_redirect(key):
        require(mesh.ask("/start?status=307&to=/pay", key, headers=accounts[key]).label == "307", "it was not redirected")
        mesh.lose([key], headers=accounts[key])

    lose_behind_a_redirect("damaged")
    mesh.stop("a1")
    for journal in Path("state-a1/ledger/store").glob("journal-*"):
        for at, blobs, _ in commits(journal):
            if blobs > 400:
                flip(journal, at + blobs - 100)
    mesh.start("a1")
    require(until(lambda: mesh.ask(key="new").status == 200, 30), "the service did not resume")
    lose_behind_a_redirect("long")
    lost = now()
    rows = [row | {"outcome": "done"} for row in csv.DictReader(mesh.must("ledger lost --csv").splitlines())]
    require(len(rows) == 2 and {row["key"].strip('"') for row in rows} & set(accounts) == {"long"}, rows)
    time.sleep(200)
    with open("lost.csv", "w") as file:
        csv.writer(file).writerows([rows[0].keys(), *(row.values() for row in rows)])
    mesh.must("ledger resolve-all lost.csv")
    time.sleep(lost + 320 - now())
    retries = {key: mesh.ask(key=key, headers=account).label for key, account in accounts.items()}
    assert retries == dict.fromkeys(accounts, "409 key_answer_withheld")
    assert sum(receipt.key in accounts and receipt.path == "/pay" for receipt in mesh.receipts) == 2
