# A site gave up for good when its filter refused a version

**Found by** a model tester. After a list was cut and `rules.capacity` lowered, restarted sites stayed dark although the rules fitted.

**Cause.** A new site replays old versions, and one did not fit. It then took only a snapshot, and nothing ever sent one.

**Fix.** It asks for a snapshot of the newest version, after a pause that doubles. The leader or a gateway folds its log for that. Skipping old versions at a start would have mended this one trigger only.

**Tests.** `test_a_site_restarts_after_the_capacity_was_lowered` and `RolloutTest.ASiteRecoversFromARefusedVersion...`.
`ASiteWhoseFilterRefusedAVersionBuildsNoOtherOnTopOfIt` expected the site to stand still, and now expects a snapshot.
