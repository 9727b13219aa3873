# An old export freed a charged key where payments are answered with 303

**Found by** a model tester, with an application that redirects to a receipt after each payment.

**Cause.** Only 2xx counted as a success, so nothing showed that an export was old.

**Fix.** 302 and 303 count too. And where nothing has succeeded, [the export must still have a request of that path](export-lacks-a-path-with-ids.md).

**Cost.** A redirect to a login page counts as well. No export has it, so a key that is lost just after one must be resolved by hand.

**Test.** `test_an_old_export_frees_nothing_where_payments_are_answered_with_303`.
