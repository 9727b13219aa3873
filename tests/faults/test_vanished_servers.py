"""A server's host loses power and returns, so that nothing tells the gateway that its connections are gone."""
import signal
import time

from payouts import SERVER, http2_mesh, pay_out, ran
from rig.network import cut, heal
from rig.shell import require, sh, spawn, until


def test_a_keyed_call_is_listed_as_lost_once_its_server_has_lost_power():
    mesh = http2_mesh(settings="application_timeout_s = 3")
    sh("sysctl -qw net.ipv4.tcp_orphan_retries=1", "app-a")
    pay_out(1, 30, timeout=1.5)
    require(ran("began"), "the call did not arrive")
    cut("app-a")
    mesh.signal_all("app-a", signal.SIGKILL)
    require(until(lambda: not sh("ss -Htn", "app-a"), 30), "the host remembers its connections")
    time.sleep(4)  # until its last packets have stopped waiting for ARP
    heal("app-a")
    spawn("server", SERVER, "app-a")
    mesh.await_service()
    is_listed = until(lambda: "No outcome is lost" not in mesh.must("ledger lost"), 15, 1)
    repeat = pay_out(1, 30, timeout=5)
    assert (repeat, is_listed) == ("key_outcome_lost", True)
