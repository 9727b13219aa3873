# Two things that `resolve KEY not-run` did not know

**Found by** a model tester. Each let a payment run twice.

**Whose key it is.** A key from before a service had accounts is stored without one. `--account B` freed it although it was A's, and `done --answer` would have given A the receipt of B.
A file of keys did the same. Now the former scope's entry is changed only if the same request also holds the key under that account, or the operator names the former account.
The ledger still cannot tell whose it was, so `test_the_commands_cover_a_former_scope` now passes `--former-account ''` for such a key.

**Who may yet send it.** A claim names its gateway only by a run. Once that gateway had left `mesh.toml` and all that saw the run had restarted, it looked like an earlier run of a gateway that is up.
Now 24 bits of a run are a hash of the other 40 and of the node. A run that fits no gateway in the file needs `--stopped unknown`.

**Not taken.** The gateway's name in the claim's note: votes do not carry notes, and a short disk deletes them. The record itself has no spare byte.

**Cost.** Claims that a crash of 0.2.0 left open need `--stopped unknown` too, once their run is forgotten. A removed gateway's run passes for a given other's once in 16 million.

**Tests.** `test_resolve_frees_no_other_accounts_key_from_before_a_change`, `test_a_frozen_gateway_must_be_declared_stopped_even_after_it_is_removed`.
