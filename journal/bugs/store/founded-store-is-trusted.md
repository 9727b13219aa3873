# A store that was founded by force was trusted until somebody objected

**Found by** a model tester. With no node left that remembered a version, a timer's backup emptied the only copy of the rules. With the gateways still down, a restore lowered the version, and their return put the log on hold again.

**Cause.** Only a node's claim started a hold, and only a hold skipped numbers.

**Fix.** An empty log in a store that replaces another counts as a loss by itself. It must be empty, since every later epoch inherits that mark. Gateways with empty disks no longer clear a store that was just forced.
`resume` on a store that is in doubt skips ahead as well. Every skip passes the store's start in milliseconds, so two foundings that hear nobody do not reach the same number. `expects_hold`, `may_show_loss` and `sites_agree_` are gone.

**Cost.** `found --force` always needs `rules restore` or `resume`. Version numbers have thirteen digits after a skip.

**Tests.** `test_a_restore_before_the_gateways_are_back_is_final_and_lowers_no_version` and `test_a_store_that_was_founded_by_force_overwrites_no_good_backup_and_repeats_no_version`.

**Found on the way.** On busy cores, `only_once_a_restore_is_complete` showed that `resume` answered before it was stored, so a restart could undo it. It now answers afterwards.
