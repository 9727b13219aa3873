# After a clock had gone back, an old disk was believed

**Found by** reading, and shown in the simulation. An epoch's time rises by 1 ms while the clock is behind the last one's, but terms rise with every leader. The log counted as checked
if the term of its last check was at or above the epoch's time. So after a few leaders it was never checked again, and restarted sites announced with an old disk's rules.

**Fix.** The state names the epoch in which it was checked, and only that same epoch counts. Such a store can also use a term twice, which the note of
[withheld versions](../rules/version-without-term.md) now shows.

**Test.** `LostStoreTest.AnOldDiskWaitsForTheGatewaysWordAlthoughTheClockHasGoneBack`.
