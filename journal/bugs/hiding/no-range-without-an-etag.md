# Symfony's downloads could not be resumed

**Found by** a model tester, before release. Symfony answers the [widened](widened-range-fails-at-real-servers.md) `bytes=0-` with 200, and has no `ETag`. The gateway cut only a 200 with a strong one, so the client got the whole file.

**Fix.** A `Last-Modified` that lies a minute before `Date` is strong too. An export that is made anew for each request has a later one, and is still not cut.

**Left.** A file in its first minute comes whole, as HTTP allows. A margin of one second would join two versions of an export that takes longer than that to make.

**Tests.** `Ranges.A200IsCutIfItsFileHasLongBeenTheSame`. `A200IsNotCutIfTheNextMayDiffer` now states a `Date` equal to its `Last-Modified`, as such an export would.
