# A site with a flaky backhaul flaps without limit

**Open.** **Found by** a model tester. Eight cuts of 2.5 s in 48 s made eight withdrawals, which real routers damp.

**Cause.** A site announces as soon as it has a lease again.

**Not built.** After its third lapse in a minute a site could report itself as unsteady, and be held back as a stale one is, unless it has the last transit.
But leases also lapse under floods and on hosts that are short of CPU, where holding a site back moves its load to the others. That needs the lab's scenarios to judge, and they were not run.

**Test.** `test_a_site_with_a_flaky_backhaul_stays_away_while_others_serve` is expected to fail.
