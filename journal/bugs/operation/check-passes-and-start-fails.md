# `check` passes, and the gateway cannot start

**Found by** model testers: a log outside the unit's folders, a certificate below `/home`, a device that only root opens, and a missing `ledger.key`.

**Cause.** `check` tried some files as the unit's user, but outside its sandbox. It never loaded the ledger's key.

**Fix.** It asks systemd for the unit's settings, drop-ins included, and tries each file under them with `systemd-run`. A list of hidden folders would
have been wrong after any drop-in. It loads the key as the gateway does.

**Cost.** One transient unit for each file. Like the real unit, it makes the state and log folders.

**Tests.** `test_a_gateway_that_passes_check_can_start`, `test_check_passes_what_the_unit_can_open` and `test_check_misses_the_ledgers_key`.
