# A merchant's payment was refused for another merchant's equal key

**Found by** a model tester. Two certificates sent an equal body under the SHA-256 of an order number, or under a long invoice number. The second got 409 `key_answer_withheld`, which says that it ran, and it never did.

**Cause.** `looks_random` takes any 32 hex digits of eight kinds, one of them a letter, for a random UUID. The first merchant's footprint then stops the second.

**Fix.** A key must hold a whole UUID of version 1, 4, 6 or 7. Its dashes may be missing, so one bare MD5 digest in 16 still passes for one. Other random keys lose this protection.

**Test.** `test_two_certified_merchants_may_derive_the_same_key`, and `Footprints.*`.
