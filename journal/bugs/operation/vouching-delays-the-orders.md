# A site's first report no longer brought it new orders

**Found by** CI, after the fix that makes exports wait for the sites. `a_forced_store_that_is_thrown_away_gives_way_once_the_former_is_forced` failed in 7 of 8 runs.

**Cause.** The leader stored the site's word before it answered the report. With that write under way, it did not catch up with the site's generation.

**Fix.** It answers first.

**Cost.** At most one more write.

**Test.** That one, unchanged.
