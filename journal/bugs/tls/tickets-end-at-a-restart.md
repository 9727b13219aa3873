# Session tickets stopped resuming after a restart or a second reload

**Found by** a model tester. A ticket that was seconds old needed a full handshake. The promise is two hours.

**Cause.** Each reload makes a new key, and only one former key is kept. A restart hands over none.

**Fix.** Every key opens tickets for two hours after it is replaced. So that keys cannot pile up, a third reload in that time keeps the present one. A restart hands over all keys in memory.

**Test.** `test_a_ticket_resumes_after_two_reloads_and_after_a_restart` in `tests/faults/test_restart_gaps.py`.
