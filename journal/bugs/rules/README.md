# Rules and their rollout: bugs

Backups, restores and changes of leader lost or reordered rules, and block lists were read otherwise than their authors meant.

- [An abandoned leader lifted acknowledged blocks](abandoned-leader-lifts-a-rule.md)
- [A retry of an applied write could get 429](applied-retry-gets-429.md)
- [A backup on hold replaced the good one](backup-on-hold-overwrites-good-one.md)
- [A fresh backup could not be restored](backup-with-too-long-a-lifetime.md)
- [One bad bit at a gateway put the rule log on hold](bad-bit-in-a-gateways-version.md)
- [One bad bit in a controller's database lifted a block](bad-bit-lifts-a-block.md) (superseded)
- [A large backup could not be restored](big-backup-cannot-be-restored.md)
- [A backup of over 60 MiB failed through a controller that did not lead](big-backup-fails-through-follower.md)
- [A capacity below the rules in force passed every check](capacity-below-the-rules.md)
- [The capacity rose although a site had not restarted](capacity-rises-without-a-site.md)
- [A site that was shut out did not say that it lacked a lease](cut-off-site-hides-its-lease.md)
- [Each change of leader made expiry up to 5 s late](expiry-late-after-leader-change.md)
- [An export half-way through a restore emptied the saved plan](export-half-way-through-a-restore.md)
- [Gateways went on protecting a partner that `sync` or `clear` removed](former-partner-stays-protected.md)
- [With one of two origins down, a change of leader withdrew every site](leader-change-withdraws-every-site.md)
- [Block lists were acknowledged with wrong or missing entries](list-columns-misread.md)
- [A site without a lease served by old rules](lost-withdrawal-opens-the-gate.md)
- [A lost write went unnoticed](lost-write-goes-unnoticed.md)
- [A block of `::ffff:192.0.2.7` blocked nobody](mapped-address-blocks-nobody.md)
- [A rule's note can drive another operator's terminal](note-drives-the-terminal.md)
- [`ledger lost` killed gateways of 0.2.0 during an upgrade](note-kills-old-gateway.md)
- [A reader stopped rule writes](reader-blocks-rule-writes.md)
- [A refused restore had already deleted lists](refused-restore-changes-rules.md)
- [Ending a hold lifted every block for a moment](restore-lifts-every-block.md)
- [`rules resume` was confirmed before the hold that it was to end](resume-confirmed-before-the-hold.md)
- [Retiring one of two gateways while a site was down ended acknowledgements](retired-gateway-blocks-acknowledgements.md)
- [Rows of a spreadsheet were skipped as comments](rows-taken-for-comments.md)
- [A site gave up for good when its filter refused a version](site-gives-up-after-refused-version.md)
- [A log that waited for the gateways' word grew without bound](unchecked-log-grows.md)
- [`undo` overwrote later changes](undo-overwrites-later-change.md)
- [A site went back when the gateways started last](version-falls-when-gateways-start-last.md)
- [Just after an upgrade, a lost store passed for the real one](version-without-term.md)
- [`rules list --within` found nothing in a mapped prefix](within-a-mapped-prefix.md)
