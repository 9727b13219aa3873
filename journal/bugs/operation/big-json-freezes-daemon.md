# A JSON body within the limit froze a daemon

**Found by** a model tester. 57 MiB of `[{},{},...]` for `resolve-all` took a gateway to 2.2 GB and silenced it, and its clients were reset.

**Cause.** `Request::json()` parsed up to 60 MiB on the node's loop. That limit is meant for list files, which are parsed off it.

**Fix.** `Request::json()` refuses more than 4 MiB, for every call. The largest honest body is a supplied answer of 1 MiB with its escapes.

**Cost.** None for honest calls.

**Test.** tests/faults/test_api_bounds.py: `a_huge_json_body_is_refused_and_no_client_notices`.
