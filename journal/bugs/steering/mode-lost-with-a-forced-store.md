# A store that missed only steering commands was trusted

**Found by** a model tester. After a forcing, steering went from `frozen` to `auto` without a word, and `steering export` overwrote the good plan.

**Cause.** Only lost rules showed that a store had gone back. Sites remembered drains and pins, but no mode or import.

**Fix.** Orders carry the mode, and a [stamp](pin-hides-a-lost-drain.md) of the last change of mode or import. If most sites have a later one, the leader takes their mode.
One site's word is not enough, since a stolen site must not freeze the mesh. Exports then fail until an import or `rules resume`. After a forcing they also fail until most sites have reported orders from before it, since a blank site remembers nothing.

**Cost.** A lost import comes back only from its file.

**A first version** refused every export after a forcing, until an import or `rules resume`. That broke the manual's own steps, as the test of the deployment guide showed.

**Tests.** `missed_only_steering_commands` and `no_site_remembers` in `tests/faults/test_backups_in_outages.py`.
