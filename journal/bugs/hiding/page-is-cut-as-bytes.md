# A list's page was cut as if its rows were bytes

Partly superseded by [Hiding withholds what it cannot search](../../decisions/hiding/hiding-withholds-what-it-cannot-search.md).

**Found by** a model tester, before release, who checked [the cutting of loosely written ranges](loose-range-leaves-uncut.md).

**How it showed.** A client sent `Range: bytes=0-`, as download tools may for any URL, and the application answered 206 with `Content-Range: 0-24/319` and 25 rows. The client got the first 25 bytes, and no error.
Likewise, a long range lost its last byte if the application's total was one too low.

**Cause.** The field was believed against the body's length.

**Fix.** A field without a unit counts bytes only if the body is no longer than it says. Where no length tells, as under a coding, JSON is taken for a page. A last byte that equals the total is the end only if the length does not deny it.

**That fix leaked,** as another model tester found. A range that passed for a page left uncut, so a client could choose a start within an address. An answer to a range that was not asked for from the start is now cut as bytes or withheld
(`passes_for_a_page` in tests/faults/test_hiding_gaps.py).

**Left.** Without a length that tells, a range of a JSON file without a unit gets the whole file, and a page in another type is still cut: a server of files behind a middleware that compresses sends the same head.
Only decoding the whole answer before its head leaves could tell them apart, which was not tried. `Ranges.AListsPageWithoutAUnitIsWholeThoughItIsCodedAndNoJson` is expected to fail.

**Tests.** `Ranges.APageIsNotCutThoughBytesWereAskedFor` and `Ranges.KeepsItsLastByteThoughTheTotalIsOneTooLow`.
