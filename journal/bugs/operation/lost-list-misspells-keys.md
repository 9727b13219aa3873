# The list of lost outcomes misspelt keys

**Found by** a model tester. Keys with an accent or a backslash were escaped, so no search of the records found them, and `resolve-all` freed them.

**Cause.** The cells were ASCII JSON.

**Fix.** Printable text is written as it is. Any other row has a note, and `resolve-all` does not free it.

**Cost.** A script that read the cells as JSON must strip the quotation marks instead, or use `--json`.

**Tests.** `test_the_list_of_lost_outcomes_shows_keys_as_the_records_have_them`.
