# An origin's address left in xz and bzip2 files

**Found by** reading [the search of archives](address-in-an-archive.md), which had no decoder for either.

**Fix.** Both have one now. Neither is a coding of HTTP, so only that search uses them. bzip2 gives a block's text only once the block is whole, and its library
does not say where one ends. So a step either feeds it, with no room for text, or drains it, with no input, and a block leaves only after it has been drained.

**Cost.** Every body is scanned for two more magic numbers, and such files are unpacked. An xz dictionary, up to 64 MiB at the strongest preset, counts among a worker's memory like a zstd window.

**Tests.** `test_an_address_does_not_pass_in_other_archives`, the property test in `Archives`, `Archives.LetOutNoBlockOfBzip2BeforeItIsSearched` and `Archives.LeaveWhileTheyCome`.
