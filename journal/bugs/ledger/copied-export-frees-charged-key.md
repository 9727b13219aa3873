# A fresh copy of an export from just before a loss freed a charged key

**Found by** reading. The export had the last success before the lost request, and the copy had a new time.

**Cause.** Nothing in the content had to be newer than the loss.

**Fix.** Each gateway remembers a few successes of every age for each service, and `resolve-all done` asks them all. If some began after the loss ended, at its origin or at one that the file covers, the file must name one of that origin's.
The ledger says whether a row does, since another account's old request may have the same key. Any one will do, so that an export need not cover every path.

**Wrong first.** Demanding a success of any origin refused an export of one origin alone, which works today.

**Cost.** An export that is made before the first later success must be made again. The file is read once more. The samples are in memory, so a restart forgets them.
The command fails, changing nothing, if a gateway has just frozen (`has_frozen`, expected to fail). To pass over a silent one would drop its samples, and could move the findings to another gateway than the third line asks.

**Not fixable** while nothing has succeeded since. Take `paid`, then a lost request. In one history it is charged, and an export from before it is copied. In the other it never arrives, and the export is made afterwards.
Ledger, file and file's time are equal, and the manual's lines must keep the key in the first and free it in the second. Freeing nothing until a payment has worked would refuse the recipe in the very outage that it is for.

A second reader checked this. The file's inode and birth time differ for a copy, but are as new as a true export's. The lost request may be the application's last, so no row need follow it. Only an option could tell the two apart, and the operator who mistook the copy would give it.

**Tests.** `test_a_copy_of_an_export_frees_nothing_once_a_later_payment_has_succeeded`. `just_before_the_loss` plays the first history and is expected to fail; the last lines of `clock_is_ahead` play the second.
