# A harmless archive in base64 did not arrive if it needed no padding

**Found by** a model tester. The body was a ZIP of 3,000 statements in base64, 4.7 MB in all. With `==` at its end, it arrived in 0.7 s. One byte shorter, it needed no padding, and had not arrived after 45 s, or after 200 s with MIME's line ends. Likewise 9 MB of random bytes behind a PNG's magic took 17 s in place of 1. A third of all files need no padding.

**Cause.** The base64 decoder is complete only once it meets a character that ends the word, which a line's end is not. So `ArchiveSearch::search_entry` takes a word that reaches the body's end for a cut entry, and falls back to just behind its magic. Each later magic in the word, such as an entry's `UEsDB`, is then decoded and unpacked to the end again.

**Fix.** The place to fall back to now follows the decoder, since the inner search sees every magic within the word. That also frees a long word's letters as they are searched.

**Test.** `test_an_archive_in_base64_that_needs_no_padding_arrives` in `tests/faults/test_bare_base64.py`.
