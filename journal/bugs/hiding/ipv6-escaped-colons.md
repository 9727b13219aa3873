# IPv6 with escaped colons leaked

**Found by** a model tester. It passed in a `next=` parameter, and after the label `db:`.

**Cause.** Only plain colons were read, and any short hex word before the address counted as a group.

**Fix.** Colons have the same escapes as dots. Groups before the address count only if one of them could begin an address.

**Cost.** None measured.

**Test.** `Hiding.MasksEveryFormInWhichServersNameThemselves`.
