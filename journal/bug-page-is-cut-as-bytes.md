# A list's page can be cut as bytes (open)

**Found by** reading. A client asks for bytes, and the application answers 206 with `Content-Range: 0-24/319`, meaning rows. If the page is no JSON, and is compressed or has no length, the client gets its first 25 bytes.

**Why it stays.** A server of files that omits the unit, behind a middleware that compresses, sends the same head. To pass that on uncut would give the widened range in place of the client's own.
Only decoding the whole answer before its head leaves could tell them apart. That was not tried.

**Test.** `Ranges.AListsPageWithoutAUnitIsWholeThoughItIsCodedAndNoJson` is expected to fail.
