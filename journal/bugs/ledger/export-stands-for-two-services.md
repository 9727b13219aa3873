# One service's export freed another's requests

**Found by** a model tester. A refund had its order's number as key. The export of payments had that number from the day before, and the ledger knew it only as a
refund. So the file seemed to cover refunds, and every lost refund was freed and ran twice.

**Cause.** Any row that hashed to a stored key showed that the file was of that key's service.

**Fix.** A file whose keys are known at several services is refused, unless its rows name their services or `--service` does.

**Cost.** One export for two services needs `--service` twice, or a column.

**Test.** `test_a_key_that_two_services_use_does_not_make_one_export_stand_for_both`.
