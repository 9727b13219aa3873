# A second new name was not claimed in its old scope

**Found by** a model tester. Two names left the default service within one retention. A payment at a reloaded gateway ran again at one that had not reloaded.

**Cause.** The record had two entries with the default's scope. The older one said to look only, and the first of equal scopes won.

**Fix.** Equal scopes are merged, and claiming wins.

**Cost.** None.

**Tests.** `test_a_second_new_name_is_known_at_a_gateway_that_has_not_reloaded`.
