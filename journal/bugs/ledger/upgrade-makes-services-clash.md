# Two services' equal keys clashed for a retention after an upgrade

**Found by** a model tester, before any release had it. A named service ran beside a default at another address. Its new payments got 422 if the default had an equal key and body, and 409 if the default's response was not stored.

**Cause.** An upgrade ends every recorded use, so it looked like a move. And only a plain mismatch was checked for being unrelated.

**Fix.** Where the other use is from 0.4.0 or still present, and shared no endpoint, only requests for the same host clash. A key without a stored response is checked as any other.

**Failed try.** Exempting only the uses from 0.4.0. The service's own ended use also links it to the present default.

**Cost.** In those cases a retry under another host name runs, as in 0.4.0.

**Tests.** `test_two_services_may_use_equal_keys_after_an_upgrade`.
