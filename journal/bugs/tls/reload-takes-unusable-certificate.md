# A reload replaced a good certificate with one that no client accepts

**Found by** a model tester, with another host's certificate, and with one that became valid the next day.

**Cause.** A reload judged only the expiry. Only `seawall check` compared names, and nothing read `notBefore`.

**Fix.** `CertificateFlaws` serves reloads, restarts, `check` and status. A replacement is refused for any flaw that the present certificate lacks. A start may lie 60 s ahead, for an authority's clock.

**Limit.** A service without `hosts` has no names to compare.

**Test.** tests/faults/test_harmless_mistakes.py: `a_good_certificate`.
