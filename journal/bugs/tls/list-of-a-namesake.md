# A revocation list shut out a client of another authority with the same name

**Found by** a model tester. An authority had a new key and started its serial numbers again. Its merchant number 2 was refused, because the old key's number 2 was revoked.

**Cause.** OpenSSL's lookup in a list compares only the issuer's name and the serial.

**Fix.** A list that another key of the file has signed under the issuer's name is skipped.
The tester's rule stopped there, but RFC 5280 also lets a new key sign the lists for the old one's certificates. So a newer authority's list still counts for an older one that has none of its own.

**Test.** `counts_for_the_key_that_signed_it`.
