# An origin's address left in archives

Partly superseded by [Hiding withholds what it cannot search](../../decisions/hiding/hiding-withholds-what-it-cannot-search.md).

**Found by** reading; 0.2.0 listed it as a limit. A ZIP, a `.gz` file or a spreadsheet that named the application passed as it was.

**Cause.** Only the codings that HTTP declares were undone.

**Fix.** `ArchiveSearch` looks for the start of a ZIP entry, a gzip or zstd stream or a PDF's stream anywhere in a body, whatever its type says, and searches the text, three levels deep.
That needs no directory and no sizes, so it works on a stream and within tar and multipart. Bytes leave once their text is clean. A find withholds the answer, since an entry cannot be edited
without packing the file anew. The loopback address is not worth that, and is left.

**Rejected.** Withholding what cannot be unpacked, such as 7z or an encrypted ZIP: every such download would break.

**Left.** [Ranges](archive-read-in-ranges.md) that begin far into an archive.

**Cost.** Every body is scanned for four magic numbers, and archives are inflated.

**Tests.** `test_an_address_does_not_pass_in_an_archive`, and `Archives.*`.
