# systemd killed a long drain

**Found by** a model tester. With `drain_s = 60` it sent SIGKILL at 720 s, and payments that had run got a reset.

**Cause.** The unit's limit fitted only the default settings.

**Fix.** A draining gateway keeps extending that limit. The drain has its own bound, and a gateway that hangs stops extending.

**Test.** tests/faults/test_slow_clients.py: `a_drain_asks_systemd_for_more_time`.
