# A payment that never ran was told that it had been answered

**Found by** a model tester, before any release had it. Two attempts came at once under an old and a renamed certificate. Or a second account used an equal key after their certificate had gained a name.

**Cause.** Any attempt behind a footprint counted as answered. And a footprint's key pair stood for every account behind that certificate.

**Fix.** The verdict follows that attempt's state, and a footprint does not count if the request still has its name.

**Tests.** `test_footprint_verdicts.py`.
