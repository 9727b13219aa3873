# A test of lost withdrawals failed one run in five

**How it showed.** In `test_a_site_whose_withdrawal_is_lost_passes_nothing_by_old_rules`, the blocked client had been reset before it tried to send, in 4 of 19 runs.

**Cause.** For a moment after its start a site knows no router, so gateways send its clients' replies through another site. That site then knows their sequence numbers.
When the test cuts the gateway off from a quorum, it rightly resets them. I first suspected the gateway, but the sites' counters showed that every reply of a failed run had left by the second site.

**Fix.** The test first waits until replies avoid that site. Its assertions and timing are unchanged, and it passed 20 of 20.
