# An address leaves in rare forms of LZMA (open)

**Found by** a model tester, also in 0.2.0.

| Form | Cause |
| --- | --- |
| A ZIP entry of method 14 | It has no magic number, and the search knows no decoder for that method |
| An xz file with a dictionary over 128 MiB, which no preset has | The decoder refuses the memory, and that passes for a magic number met by chance |

**Not tried.** The first needs a raw LZMA decoder, set up from the entry's header. `test_an_address_does_not_pass_in_rare_forms_of_lzma` is expected to fail.
