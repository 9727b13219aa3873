# Deleting an awaited site ended the wait

**Found by** a model tester. A restored lone gateway awaited the dead site that had given its last receipts. The operator deleted that site, or started it blank, and eight of eight payments ran again.

**Cause.** The gateway awaited only the sites of `mesh.toml`, and took any answer for a site's word.

**Fix.** A site that the keepers name stays awaited until it shows a record of this disk. Only a retention or `ledger force-change` ends the wait otherwise.
The first draft would have waited for good after a disk error, since a running voter holds each keeper's word from the session's start. That case now rests on the process's own memory.

**Cost.** A lone gateway that reboots while a site loses its disk needs `force-change`.

**Tests.** `deleted_or_blank`, `ASiteThatMayHaveGivenTheLastIsAwaitedThoughDeletedOrBlank`.
