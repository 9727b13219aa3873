# `init` made a new `ledger.key` without a word

**Found by** a model tester. With that file gone from the authority's folder, one restarted gateway hashed differently from the rest, and 10 of 10 new
payments ran twice while every node was ready. On a copy without `.authority`, `init` overwrote the profiles.

**Cause.** Missing files were made at every run, and gateways never compared their keys.

**Fix.** They are made only for a new mesh. The roster records the key's fingerprint, and a gateway with another refuses keyed requests.

**Wrong guess.** The knock key was at first guarded too, but deleting it is the documented way to replace it.

**Cost.** Replacing the key on purpose needs `ledger force-keys`.

**Test.** `ProvisionTest.ALostFileOfTheAuthorityIsNotMadeAnew`, `test_a_gateway_with_another_ledger_key_and_an_empty_disk_runs_no_retry`.
