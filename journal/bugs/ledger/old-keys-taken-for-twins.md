# Two accounts' requests of 0.1.0 were resolved as one

**Found by** a model tester, by reading.

**Cause.** Entries with equal bindings counted as one request in two scopes. A binding of 0.1.0 covers neither the account header nor the host, so equal key, body and token were enough, and freeing one freed the other.

**Fix.** That release had one scope, so its entries have no twins.

**Test.** `Keyring.EntriesOfTheFirstReleaseHaveNoTwins`. It was not shown on running programs.
