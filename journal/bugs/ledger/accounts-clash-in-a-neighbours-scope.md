# Two merchants' equal keys clashed because of a service at another address

**Found by** a model tester, before any release had it. The other service had no accounts, and either listed a wildcard that covered the payments' host or had just been removed. The second merchant's payment got 409 or 422, and never ran.

**Cause.** Each payment was also claimed in the other service's scope, which has one set of keys for all accounts.

**Fix.** A claim under another service's name already records which service made it. If the two services never shared an endpoint, a request now passes its own service's ended claims there. Each has a twin in that service's own scope, which decides.

**Cost.** The second payment is not recorded in the other scope. So that service [reads this one's scope too](dns-move-misses-its-keys.md).

**Tests.** The first three in `test_neighbouring_services.py`.
