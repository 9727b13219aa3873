"""A key that is resolved behind a redirect can be found only through that redirect."""
import time

import pytest
from test_edited_services import SHORT
from test_moves_beside_batches import resolve_by_id

from rig.mesh import Mesh
from rig.shell import now, require


@pytest.mark.slow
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
