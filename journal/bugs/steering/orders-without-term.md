# A site obeyed the leader of a store that had been replaced

**Found by** reading, and shown at a site's end alone. Orders were fenced by a generation, and a leader counts past any site that is ahead. After a forcing, two leaders could so outbid each other.

**Fix.** Orders carry the leader's term, and a site ignores a term below the highest that it has heard. It forgets that at a restart, so that no term on a disk can lock out every leader. Orders from 0.2.0 have none, and are obeyed.

**A bug of that fix.** A model tester let a site hear a stray store, and then removed the stray. The site ignored every later pin and drain, while `status` showed nothing, since the stray's term was the highest.
Now a term bars lower ones only while the process that named it has been heard within 10 s. So a site that has lost the new store's leader may obey a replaced one until the new one is back.

**Open.** The ledger's roster carries no term either. See [that bug](../ledger/roster-without-term.md).

**Tests.** `SiteEndTest.IgnoresTheLeaderOfAStoreThatWasReplaced`, `test_a_site_that_has_heard_a_stray_store_obeys_the_meshs_own_again`.
