# An `allow` rule hid the removal of a ban

**Found by** a model tester. After `rules add allow` and the ban's removal, `explain` said allowed, but the gateway reset every connection.

**Cause.** A gateway waited for a removal in the merged rules, where the other list's rule only replaced the ban.

**Fix.** Any rule but a `drop` that replaces the ban ends it too.

**Left.** If an `allow` rule outranks the ban from its start, the merged rules never change, and the gateway keeps the ban until it expires.

**Test.** `tests/faults/test_masked_bans.py`.
