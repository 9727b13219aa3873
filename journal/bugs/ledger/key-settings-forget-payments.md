# Putting a header first in `key_headers` forgot the keys

**Found by** a model tester. Clients sent two key headers, and 10 of 10 retries ran again after the reload.

**Cause.** The first header in the list gives the key, and `init` did not compare the lists.

**Fix.** It refuses to put any header ahead of one that stays. Claiming under both keys was rejected, as nobody needs another order: such clients are
protected by the old header.

**Still open.** After a header is added to `varying_headers`, repeats of earlier requests that had it get 409 and not their answers. Nothing runs
twice.

**Cost.** None.

**Test.** `test_init_refuses_headers_by_which_a_retry_would_not_be_known`.
