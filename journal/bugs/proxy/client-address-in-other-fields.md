# Some fields that name a client's address could be forged

**Found by** reading. `X.Real.IP` passed, which PHP reads as `X-Real-IP`, and so did `Remote-Addr`, `X-Original-For` and a few more.

**Fix.** All punctuation in a name counts as a dash, and the list has those names.

**What remains.** No rule can cover a name that an application invents. Clients of payment APIs must send addresses in fields such as `PSU-IP-Address`, and only the
application knows which of them it believes.

**Test.** `forged_address` in tests/faults/test_http_edges.py.
