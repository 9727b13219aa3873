# A site without a lease served by old rules

**Found by** a model tester, by reading, and the independent check, which saw blocked SYNs pass at a withdrawn site.

**Cause.** The gate opened once BIRD had counted the withdrawal, whether or not the router got it. It then passed everything until routes had moved.

**Fix.** The keeper waits until the kernel shows nothing unacknowledged on any BGP session. Even then the filter answers no SYN without a lease.
Open connections still pass by the old rules, since they are promised to survive and the site no longer announces.

**Cost.** New clients of such a site wait until their route has moved. One neighbour that does not acknowledge keeps the gate shut for all, until its session has gone.

**Test.** `test_a_site_whose_withdrawal_is_lost_passes_nothing_by_old_rules`, `test_a_site_that_is_cut_off_from_new_rules_does_not_serve_by_old_ones`.
