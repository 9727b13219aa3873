# An account header that the gateway removes was accepted

**Found by** a model tester. 0.2.0 removes more headers than 0.1.0. With one of them as `account_header`, 10 of 10 retries ran again after the
upgrade, and merchants shared keys.

**Cause.** The account is read after the removal, and any name was allowed.

**Fix.** `init`, `check` and the gateway put each such name through the real preparation of a request, and refuse one that does not come out. The
parser is the wrong place, since `init` must still read the earlier file.

**Cost.** Such a config needs another header before the upgrade.

**Test.** `test_init_refuses_headers_by_which_a_retry_would_not_be_known`.
