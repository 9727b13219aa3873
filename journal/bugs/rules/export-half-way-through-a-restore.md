# An export half-way through a restore emptied the saved plan

**Found by** the developers. `rules restore` ended the hold, and a timer's `steering export` then wrote the empty plan over the one that was about to be imported.

**Cause.** One hold stood for two backups.

**Fix.** The rule log keeps the term in which it last found a loss, and the plan that of its last import. The export is refused while the loss is the later. Either order of restoring works.
`rules resume` accepts the plan as it is, unless it is the call that completes a restore.

`test_a_store_that_has_lost_its_rules_or_may_have_gives_no_backup` ended by requiring that very export. It now requires the refusal, and the export after an import.

A second tester ran `rules restore` twice. The hold was over by then, so the second one's closing call passed for `rules resume`, and the export emptied the file again.
The command now says in that call that it follows a restore. It does so in the body, which 0.2.0 ignores.

**Cost.** An operator who restores only the rules must run `rules resume` before the next export. The refusal says so.

**Tests.** `test_an_export_half_way_through_a_restore_does_not_empty_the_saved_plan`, `test_the_plan_can_be_exported_again_only_once_a_restore_is_complete`.
