"""What a client spends of a limit counts at a gateway that was briefly out of reach."""
import time

import pytest

from rig.network import cut, drop, heal, stop_dropping
from rig.open_bug import excused_if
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


@pytest.mark.open_bug("gateways that have parted take the larger of their counts, and not the sum")
def test_a_limit_counts_what_was_spent_on_both_sides_of_a_partition():
    mesh = start("1d", {"a": ["a1"], "b": ["b1"]})
    for away, serving in (("b1", "a1"), ("a1", "b1")):
        cut(away)
        heal(serving)
        time.sleep(4)
        client = mesh.client_of(serving)
        require(all(refund(client) for _ in range(4)), "a refund was refused")
        time.sleep(0.5)
    heal("a1")
    mesh.await_service()
    client = mesh.client_of("a1")
    time.sleep(3)
    passed = sum(refund(client) for _ in range(10))
    with excused_if(passed <= 6):
        assert passed <= 2
