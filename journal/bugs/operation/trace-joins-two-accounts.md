# `trace` showed another account's payment as an attempt at this one

**Found by** a model tester. Two accounts used one key under one token, and the one's success followed the other's lost outcome. It also listed a retry before a slow first attempt, and missed a quoted key.

**Cause.** Lines were joined by key and service, and the log knew only the credential. They were sorted by their end.

**Fix.** The log has `key_account`. `trace` joins on it, gives each payment its own table, sorts by the start, and takes a key in quotes. It also follows a host that moved to another service.

**Cost.** 33 more bytes in a line, if the service has accounts. Lines of gateways that run 0.4.0 cannot be told apart.

**Tests.** `test_trace_keeps_two_accounts_payments_apart` and `test_trace_lists_a_slow_first_attempt_first_and_takes_a_quoted_key`.
