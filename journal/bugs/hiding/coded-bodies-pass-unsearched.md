# Some coded bodies passed unsearched

**Found by** a model tester. A file name in gzip's header, `Content-Encoding: UTF-8, gzip` and `zstd --long=28` each carried the address to a client.

**Cause.** What the decoder skipped or gave up on was searched only as raw bytes.

**Fix.** gzip's header and zstd's skippable frames are searched, and dropped if they name an address. Charsets among the codings are ignored. Bytes
that no decoder read leave only if they are plain text. The compressed messages of gRPC and Connect, and ranges of coded bodies, had the same fault.

**Cost.** Two promises meet here: a clean answer passes, and no address leaves. The second is the brief's, so a clean body that cannot be read is
withheld: a range of a coded body that does not begin at its start, an unknown coding, a wrong checksum.

**Test.** `Bodies.WhatAStreamCarriesBesidesItsTextIsSearched`, `WhatCannotBeDecodedIsWithheld`, `ACharsetAmongTheCodingsDoesNotStopTheSearch`,
`ARangeOfACodedBodyPassesOnlyIfItCanBeRead`, `ACompressedMessageIsSearchedAndLeavesPlainIfItMustChange`.
