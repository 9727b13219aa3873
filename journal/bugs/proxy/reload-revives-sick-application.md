# A reload sent payments to a server that was known to be sick

**Found by** a model tester.

**How it showed.** After each reload a server that failed every check got payments for a second, and its 500s were stored.

**Cause.** A reload made new checks, which begin as healthy.

**Fix.** The checks outlive a reload, and keep what they know of each application that stays.

**Test.** `test_a_reload_keeps_a_sick_application_out` in `tests/faults/test_http_edges.py`.
