# Replacing the only gateway in one edit stops keyed requests

**Open.** Found by a model tester. Keyed requests get 503 until the old gateway is put back in the file, as `ledger status` advises. Nothing runs twice.

**Cause.** The reload that makes the new gateway a voter revokes the old one, so the keys cannot be copied.

**No fix was built.** `init` could refuse such an edit, but it cannot know whether the old gateway is dead, and then the edit is the right one. To keep a revoked gateway's session would undo its revocation.

**Test.** `in_one_edit` in tests/faults/test_ledger_upkeep.py is expected to fail.
