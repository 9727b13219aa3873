# A list's page was cut as if its rows were bytes

**Found by** a model tester, before release, who checked [the cutting of loosely written ranges](bug-loose-range-leaves-uncut.md).

**How it showed.** A client sent `Range: bytes=0-`, as download tools may for any URL, and the application answered 206 with `Content-Range: 0-24/319` and 25 rows. The client got the first 25 bytes, and no error.
Likewise, a long range lost its last byte if the application's total was one too low.

**Cause.** The field was believed against the body's length.

**Fix.** A field without a unit counts bytes only if the body is no longer than it says. Where no length tells, as under a coding, JSON is taken for a page. A last byte that equals the total is the end only if the length does not deny it.

**Left.** Without a length that tells, a page in another type is still cut, and a range of a JSON file without a unit leaves uncut.

**Tests.** `Ranges.APageIsNotCutThoughBytesWereAskedFor` and `Ranges.KeepsItsLastByteThoughTheTotalIsOneTooLow`.
