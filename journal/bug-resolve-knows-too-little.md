# Two things that `resolve KEY not-run` does not know

**Found by** a model tester. Both are open, need a slip by the operator, and have a test that is expected to fail.

**Whose key it is** (`before_a_change`). A key from before a service had accounts is stored without one. `--account B` frees it although it was A's, and A's retry runs twice.
Demanding `--former-account ''` would make the operator think, but would tell the ledger nothing, and would break the command as the manual has it.

**Who may yet send it** (`even_after_it_is_removed`). A claim names its gateway only by a run. If that gateway is frozen and taken out of `mesh.toml`, and all that saw the run have restarted,
the run looks like an earlier one of a gateway that is up, and `--stopped` is not asked for. The claim's note could carry the gateway's name.
