# A gateway that rebooted while a server was off never lent its share

**Found by** a model tester. At 70% of the cap, 29% of requests got `over_cap` once the gateway was back. It kept 50 idle permits.

**Cause.** A server that is off answers no probe, so `doubts_previous_run()` stays true, which turns all lending off.

**Fix.** See [the fix and its cost](reboot-beside-a-server-that-is-off-wastes-the-share.md).

**Test.** `test_a_gateway_that_reboots_while_a_server_is_off_lends_its_share` in `tests/faults/test_idle_shares.py`.
