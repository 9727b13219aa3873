# A key ran twice because its UUID stood beside a hex letter

**Found by** a model tester. A retry under a renamed certificate must not run if its key holds a UUID. `refund<uuid>`, `charge<uuid>` and `<uuid>capture` ran twice, while `refund-<uuid>` got 409.

**Cause.** `looks_random` accepted no hex digit on either side, [so that no part of a digest passes for a UUID](derived-keys-pass-for-random.md). Only the form without dashes needs that test.

**Fix.** A UUID with dashes counts wherever it stands. One without them must still stand apart, since `refund` and 32 hex digits look like any longer number.

**Tests.** `tests/faults/test_prefixed_uuids.py`, and `Footprints.*`.
