# An old export that had only lost keys freed a charged one

**Found by** reading. Yesterday's export, copied today, had no answered request in it, and the recipe freed a payment that was charged since.

**Cause.** The check for the last success before a lost request was skipped for such files, in case the operator had exported only the listed keys.

**Fix.** It is always made. The manual asks for all keys that the application has seen.

**Cost.** An export of only the listed keys marks them done and frees nothing; lines picked from the list still do. One test's export gained its paid key.

**Test.** `test_an_old_export_with_only_lost_keys_frees_nothing`. An export from between that success and the loss is [another bug](copied-export-frees-charged-key.md).
