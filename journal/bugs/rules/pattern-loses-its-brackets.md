# `rules add` took the brackets off a pattern

**Found by** a model tester. `rules add drop requests header User-Agent '[*]'` was stored with the pattern `*`, and refused every client that has that header. `'[object Object]'` was stored without its brackets too. The same rule from `--file` is right.

**Cause.** CLI11 reads an argument in square brackets as a list, for the option that takes the rule's words (`src/cli/rules.cpp`).

**Fix.** Such a pattern is put in the rule language's quotes before CLI11 sees it, at no cost. Turning the lists off was no way: this CLI11 then gives a positional option only its least number of words.

**Test.** `test_a_pattern_in_brackets_is_stored_as_it_was_typed` in `tests/faults/test_operators_edits.py`.
