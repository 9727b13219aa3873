# `check` and the expiry metric ignore the certificate's chain

**Found by** a model tester. An intermediate ended in 3 days, and `check` said "good for 89 more days".

**Cause.** Only the leaf's date was read.

**Fix.** The earliest date in the chain counts. An authority with several certificates lasts as long as the last, so that an old cross-signature raises no alarm.

**Cost.** An expired issuer that is left in the file with no successor now fails `check`.

**Tests.** `test_check_warns_of_an_intermediate_that_ends_soon` and `test_check_goes_by_the_later_of_an_authoritys_two_certificates`.
