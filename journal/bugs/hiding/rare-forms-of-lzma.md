# An address left in rare forms of LZMA

**Found by** a model tester, also in 0.2.0.

| Form | Cause |
| --- | --- |
| A ZIP entry of method 14 | It has no magic number, and the search knows no decoder for that method |
| An xz file with a dictionary over 128 MiB, which no preset has | The decoder refuses the memory, and that passes for a magic number met by chance |

**Fix.** The entry's settings start a decoder of bare LZMA. A dictionary of any size is taken, since only the pages that text fills take memory, and those are counted.

**Open.** zstd with a window over 128 MiB passes for the same reason (`huge_window`, expected to fail). Its header has no checksum, so to withhold it would cut clean downloads that hold its four bytes by chance.
To take such windows would reserve up to 2 GiB of address space for each of those. That was not tried.

**Test.** `test_an_address_does_not_pass_in_rare_forms_of_lzma`.
