# A look-alike stood for the last success, and a charged key was freed

**Found by** a model tester. `order-17-capture` stood for `order-17`, another merchant's `order-1001` for this one's, and an amount for the key `1001`. An incomplete export then passed.

**Cause.** The prior key was sought with the loose search that finds traces of lost keys. There a false find keeps a key lost; here it freed one.

**Fix.** The note also has the start of the prior key's hash, which covers its account, and a row must hash to that.

**Not taken.** Looking the row up in the ledger, which may have forgotten that success by then.

**Cost.** One more hash for each claim. An export that respells its keys frees fewer.

**Test.** `test_a_look_alike_does_not_stand_for_the_last_success`.
