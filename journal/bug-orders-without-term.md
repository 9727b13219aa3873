# A site obeyed the leader of a store that had been replaced

**Found by** reading, and shown at a site's end alone. Orders were fenced by a generation, and a leader counts past any site that is ahead. After a forcing, two leaders could so outbid each other.

**Fix.** Orders carry the leader's term, and a site ignores a term below the highest that it has heard. It forgets that at a restart, so that no term on a disk can lock out every leader. Orders from 0.2.0 have none, and are obeyed.

**Open.** The ledger's roster carries no term either. Two stores could give one version to two rosters, and a node keeps the first that it hears until the next change. This has not been shown.

**Test.** `SiteEndTest.IgnoresTheLeaderOfAStoreThatWasReplaced`.
