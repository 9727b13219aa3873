# A `limit` rule raised the alert for full origins

**Found by** a model tester. One client exceeded a rule's limit while the cap was 0.1% used. `SeawallOriginsRefusing` fired after two minutes.

**Cause.** Every refusal but a bot's counts as `refused`, and the alert takes them all.

**Fix.** `rate_limited`, `key_running`, `key_in_use` and `key_mismatch` count as the outcome `rejected`, which the alerts and `seawall status` leave out.
A lost outcome or a withheld response is harm to a client, so those still count as `refused`.

**Test.** `test_a_limit_rule_does_not_feed_the_alert_for_full_origins` in `tests/faults/test_limit_periods.py`. It reads the alert's series, and does not wait for Prometheus.
