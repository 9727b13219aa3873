# A key from a sandbox was refused at the live service

**Found by** a model tester, before any release had it. The services had one host name and two ports. A merchant's two certificates had one key pair and different names. Its first live payment got 409 `key_answer_withheld`.

**Cause.** A footprint did not say which service had left it, so the payment passed for a retry under a renamed certificate.

**Fix.** A footprint has a short hash of its service's name. It is passed over if that is a running service whose keys this one never seeks. An unknown name still counts, since other gateways may have reloaded a rename.

**Test.** tests/faults/test_footprints_across_ports.py.
