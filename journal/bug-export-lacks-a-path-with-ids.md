# An export that lacked a path with ids freed its keys

**Found by** a model tester. An export of `/pay` alone freed a lost request to `/orders/17/capture` that had reached the application. At `/capture` it did not.

**Cause.** A claim's note names the last success at its path, and each id made a new path, which had none. Such paths also pushed the others out of the table.

**Fix.** Failing a success at the very path, the note names one at a path that differs only in segments with digits. Those have a table of their own.

**Not taken.** Only the second kind: `/merchants/7/pay` would then pass with another merchant's export.

**Left.** Ids without a digit (`ids_have_no_digit`), and the first request of its kind at a gateway.

**Test.** `test_an_export_that_lacks_a_path_with_ids_frees_nothing_there`.
