# A widened range left uncut

**Found by** a model tester, before release. Behind a handler that writes `Content-Range: 100-199/2000`, `bytes=100-199/2000` or no such field, a client got a 206 with other bytes than it had asked for.
If the field gave the end in place of the last byte, a long answer was announced a byte too long.

**Cause.** The gateway had asked for a wider range, but cut only answers in the standard's form.

**Fix.** `Range::tidy` puts the field into that form, or writes it from the length and from what was asked. A 206 to a widened range that still has none is withheld.

**Tests.** `Ranges.ALooselyWrittenRangeIsCutLikeAnyOther`. A test of protobuf ranges had a 206 without the field, which no longer reaches the search, and now states one.
