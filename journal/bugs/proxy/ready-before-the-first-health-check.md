# A gateway was ready before its first health check

**Found by** a model tester.

**How it showed.** After a reload to an address that drops packets, `status --wait` passed at each gateway in turn, and then nothing was served.

**Cause.** An application counts as healthy until it has failed twice.

**Fix.** Readiness needs one that has passed a check, made in the way that is now configured.

**Test.** `test_a_gateway_is_not_ready_until_a_new_application_has_passed_a_check` in `tests/faults/test_cap.py`.
