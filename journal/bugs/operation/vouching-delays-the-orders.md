# A test waited for a log line that need not come

**Found by** CI, after the fix that makes exports wait for the sites. `a_forced_store_that_is_thrown_away_gives_way_once_the_former_is_forced` failed in its set-up in 7 of 8 runs.

**A first guess.** The leader stored the site's word before it answered the report, and caught up with the site's generation later. It now answers first, but 1 of 16 runs still failed.

**Cause.** A site logs only orders that differ from those it holds. A forced store's differ only for a moment.

**Fix.** The set-up waits until the site has stored the forced store's term, which is what the test needs. Its checks are unchanged.

**Cost.** At most one more write at the leader.
