# A reload replaced a good certificate with an expired one

**Found by** a model tester, by reading. The reload succeeded, and every new client then failed its handshake.

**Cause.** Only `seawall check` looked at the dates.

**Fix.** Such a reload is refused. If the certificate in use has expired too, it passes, so that this holds up no other change.

**Test.** `test_a_reload_keeps_a_good_certificate_rather_than_an_expired_one`.
