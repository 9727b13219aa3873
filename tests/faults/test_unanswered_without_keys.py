"""Every payment on a merchant's open connections hangs in the application."""
import time

import pytest

from rig.mesh import Mesh
from rig.shell import background, paced, require


@pytest.mark.parametrize("is_keyed", [True, False])
def test_status_counts_posts_that_hang(is_keyed):
    mesh = Mesh().up()
    clients = [mesh.client() for _ in range(24)]
    require(all(client.ask().status == 200 for client in clients), "a payment failed without the fault")
    background(paced, 2, 12, lambda n: clients[n].ask("/pay?delay=60", key=f"pay-{n}" if is_keyed else None, timeout=30))
    time.sleep(11)
    line = mesh.must("status").splitlines()[0]
    assert "unanswered for over 5 s by payments" in line
