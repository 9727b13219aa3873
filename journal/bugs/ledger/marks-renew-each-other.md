# Resolving later keys keeps an edit's `former_` lines needed

**Found by** a model tester. One key from before the edit is resolved, and then one a minute from after it. A retention after the first, gateways still refuse to reload without the lines. Nothing runs twice.

**Cause.** `mark_if_used` takes a use to have been active until its last mark. So any key that was lost before the previous `resolve` renews the mark.

**Fix.** An operator's mark now stands beside the gateways'. It counts only for a key that an operator has resolved before.

**Test.** tests/faults/test_use_marks.py.
