# An address in an archive could be read in ranges

Partly superseded by [Hiding withholds what it cannot search](../../decisions/hiding/hiding-withholds-what-it-cannot-search.md).

**Found by** the developers, when they added [the search of archives](address-in-an-archive.md). A client that accepted no coding fetched the clean start of a `.gz` file, and then the rest, which does not show that it is an archive.

**Cause.** Only a client that accepted a coding made the gateway ask from the body's start.

**Fix.** Every range that begins within 32 MiB is asked for from the start.

**Cost.** Such a range costs the search of all before it. A server that shortens ranges now gives 502 past its first piece to every client, where one that accepted no coding was served.
Both cannot hold: the request must be made before the file's kind is known, and a second one would reach the application twice. Hiding comes first. `shortens_ranges` is expected to fail for both kinds of client,
and `Ranges.AServerMaySendLessThanItIsAskedFor` now plays past 32 MiB.

**Open** past 32 MiB. To ask from the start there would let one short request draw a file of any size from the application, and to withhold such ranges would end every resumed download of a large file.

**Test.** `test_an_address_in_an_archive_cannot_be_read_in_ranges`, whose case `far` is expected to fail.
