"""What a client spends of a limit counts at a gateway that was briefly out of reach."""
import time

from rig.network import drop, stop_dropping
from rig.shell import require
from test_limit_periods import refund, start


def test_a_daily_limit_holds_after_a_short_partition():
    mesh = start("1d", {"a": ["a1"], "b": ["b1"], "c": ["c1"]})
    client = mesh.client_of("a1")
    drop("b1", "meta l4proto udp")
    time.sleep(2)
    require(sum(refund(client) for _ in range(11)) == 10, "the limit does not work")
    stop_dropping("b1")
    mesh.await_service()
    time.sleep(5)
    client = mesh.client_of("b1")
    passed = sum(refund(client) for _ in range(15))
    assert passed == 0
