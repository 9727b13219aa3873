# A `limit` rule raised the alert for full origins

**Found by** a model tester. One client exceeded a rule's limit while the cap was 0.1% used. `SeawallOriginsRefusing` fired after two minutes.

**Cause.** Every refusal but a bot's counts as `refused`, and the alert takes them all.

**Fix.** It is not fixed yet.

**Test.** `test_a_limit_rule_does_not_feed_the_alert_for_full_origins` in `tests/faults/test_limit_periods.py` is expected to fail. It reads the alert's series, and does not wait for Prometheus.
