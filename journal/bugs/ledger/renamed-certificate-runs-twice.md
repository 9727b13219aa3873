# A retry under a wholly renamed certificate ran twice

**Found by** a model tester. It had been recorded as having no fix.

**Cause.** Another certificate's footprint stopped a request only if the key pair was equal or the key looked random.

**Fix.** It now stops any equal request, with 409 `key_in_use`. `looks_random` is gone. [The decision](../../decisions/ledger/renamed-certificates.md) has the options and the cost.

**Tests.** `wholly_renamed`, in two files. The five tests in which two merchants send equal requests now set `stable_certificate_names`.
