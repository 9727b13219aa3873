# Services that share servers and are renamed together are confused

**Found by** a model tester. Payments and reports had the same servers, and were renamed in one edit, each with its own `former_name`.

- A request rule for reports then blocked every payment.
- Ten slow reports counted against the payments' `max_in_flight` of 8, so every payment got 503. This came with keeping a service's counts through a rename.
- A detour to a gateway that had not yet reloaded got 503 `no_application`.

**Cause.** `follow_renames` also knows a renamed service by its servers, even if it states its former name. So each got both old names. Rules match either, and counts and detours use the last.

**Fix.** A stated name ties two services more strongly than their clients do, and those more than their servers. A tie is dropped if both services have stronger ones. It costs nothing on the request path.

**Tests.** tests/faults/test_renames_in_pairs.py.
