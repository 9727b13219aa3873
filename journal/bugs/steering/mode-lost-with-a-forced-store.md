# A store that missed only steering commands was trusted

**Found by** a model tester. After a forcing, steering went from `frozen` to `auto` without a word, and `steering export` overwrote the good plan.

**Cause.** Only lost rules showed that a store had gone back. Sites remembered drains and pins, but no mode or import.

**Fix.** Orders carry the mode, and a [stamp](pin-hides-a-lost-drain.md) of the last change of mode or import. If most sites have a later one, the leader takes their mode.
One site's word is not enough, since a stolen site must not freeze the mesh. Exports then fail until an import or `rules resume`. They also do after any forcing, since no site may remember.

**Cost.** A forced store that lost nothing needs that command too. A lost import comes back only from its file.

**Tests.** `missed_only_steering_commands` and `no_site_remembers` in `tests/faults/test_backups_in_outages.py`.
