"""The setting with which a slow server that never says 100 can use its cap, and the advice that leads to it."""
import bisect
import statistics
import time

from servers import reads
from test_cap import CAP, excess_demand, fullest_second, start

from rig.shell import until

COUNT_ON_ACK = "[gateway.service.payments]\ncount_on_ack = true\n"


def test_a_slow_silent_server_uses_95_percent_of_its_cap_on_acknowledgements():
    mesh, _ = start("silent", COUNT_ON_ACK, expect=False)
    began = time.time()
    with excess_demand(16, delay=0.5):
        time.sleep(15)
        status = mesh.must("status")
    times = reads()
    spans = [began + 5 + tenth / 10 for tenth in range(50)]
    uses = [(bisect.bisect(times, at + 5) - bisect.bisect(times, at)) / (5 * CAP) for at in spans]
    print(f"least use {min(uses):.1%}, median {statistics.median(uses):.1%}, fullest second {fullest_second()}")
    assert 0.95 <= statistics.median(uses) <= 1
    assert "count_on_ack" not in status


def test_a_frozen_server_is_still_barred():
    mesh, server = start("silent", COUNT_ON_ACK, expect=False)
    with excess_demand(13):
        time.sleep(4)
        server.freeze()
        assert until(lambda: "is not reading" in mesh.log("a1"), 8)
        time.sleep(3)
        server.thaw()
    print(f"fullest second {fullest_second()}")
    assert fullest_second() <= 6 * CAP


def test_status_names_the_remedy_when_a_slow_server_draws_refusals():
    mesh, _ = start("silent", expect=False)
    with excess_demand(5, delay=0):
        pass
    assert "count_on_ack" not in mesh.must("status")
    with excess_demand(9, delay=0.5):
        assert until(lambda: "`count_on_ack = true`" in mesh.must("status"), 9, 0.5)
    assert mesh.metrics("a1")["cap_awaits_confirmations"] == 1
