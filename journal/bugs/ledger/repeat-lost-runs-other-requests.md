# `repeat_lost` ran another request under a lost key

**Found by** a model tester. One with other credentials, or with a body that differed after 256 KiB, was sent, and its answer was stored.

**Cause.** Only the start of the body was compared before a repeat.

**Fix.** A repeat needs the whole binding to be equal, and a long body is not repeated. Comparing its tail was rejected: that has gone to the
application before its digest is known, and a gateway that dies leaves no digest.

**Cost.** Lost requests over 256 KiB, and retries under a new token, need an operator.

**Test.** `test_repeat_lost_repeats_only_the_very_same_request`.
