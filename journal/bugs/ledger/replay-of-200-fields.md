# An answer with 200 fields could not be replayed

**Found by** a model tester. The first try got its answer, and repeats got `key_answer_withheld`.

**Cause.** The stored copy has the gateway's `Date` too, and was parsed under the limits for strangers.

**Fix.** It is parsed under those for another gateway, which allow for added fields.

**Cost.** None.

**Test.** `Replays.OfTheLongestHeadAreRead`.
