# Rules and their rollout: bugs

Backups, restores and changes of leader lost or reordered rules, and block lists were read otherwise than their authors meant.

- [An abandoned leader lifted acknowledged blocks](abandoned-leader-lifts-a-rule.md)
- [An abandoned store confirmed `rules resume`](abandoned-store-confirms-a-resume.md)
- [A gateway that had been away vouched for a forced store](absent-gateway-vouches-for-a-forced-store.md)
- [A gateway that had been away vouched for an old disk](absent-gateway-vouches-for-an-old-disk.md)
- [A retry of an applied write could get 429](applied-retry-gets-429.md)
- [A backup ran before the only witness of a rule had returned](backup-before-the-witness-returns.md)
- [A backup made a private file readable by all](backup-made-a-private-file-public.md)
- [A backup on hold replaced the good one](backup-on-hold-overwrites-good-one.md)
- [A fresh backup could not be restored](backup-with-too-long-a-lifetime.md)
- [One bad bit at a gateway put the rule log on hold](bad-bit-in-a-gateways-version.md)
- [One bad bit in a controller's database lifted a block](bad-bit-lifts-a-block.md)
- [A large backup could not be restored](big-backup-cannot-be-restored.md)
- [A backup of over 60 MiB failed through a controller that did not lead](big-backup-fails-through-follower.md)
- [A blank site stood for an absent gateway](blank-site-stood-for-an-absent-gateway.md)
- [A block of the backhaul's range made sites answer exactly the hidden addresses](block-singles-out-hidden-addresses.md)
- [A capacity below the rules in force passed every check](capacity-below-the-rules.md)
- [The capacity rose although a site had not restarted](capacity-rises-without-a-site.md)
- [Lowering a spent limit passed more requests](changed-limit-forgets-its-count.md)
- [Rule commands did other than they said](commands-did-other-than-they-said.md)
- [A `count` rule counts nothing beside another list's rule with the same conditions](count-beside-a-stronger-rule.md)
- [A cut-off gateway forgot relayed rules, and spared former partners](cut-off-gateway-forgot-relayed-rules.md)
- [A site that was shut out did not say that it lacked a lease](cut-off-site-hides-its-lease.md)
- [A decoy header or another spelling hid a blocked credential](decoy-hides-a-credential.md)
- [A list's first entries were taken for titles](entries-taken-for-titles.md)
- [An escaped star became a wildcard](escaped-star-becomes-a-wildcard.md)
- [Each change of leader made expiry up to 5 s late](expiry-late-after-leader-change.md)
- [No rule expired while one slow site fetched a large list](expiry-waits-for-a-slow-site.md)
- [`explain` said that a blocked address passes during a hold](explain-ignores-a-hold.md)
- [An export half-way through a restore emptied the saved plan](export-half-way-through-a-restore.md)
- [Gateways went on protecting a partner that `sync` or `clear` removed](former-partner-stays-protected.md)
- [The guard for live clients did not know the length of a full segment](guard-misses-full-segments.md)
- [A wide rule cut off every connection without force](guard-waived-for-wide-rules.md)
- [A guess at the next column blocked 2.7 billion addresses](guessed-ranges.md)
- [A rule on `Via` refused everybody](header-rules-see-the-rewritten-head.md)
- [A host beside its netmask became a network, and JSON rows lost their columns](host-widened-by-its-netmask.md)
- [Idle values of a daily limit freed the busiest clients of another limit](idle-meters-evict-busy-ones.md)
- [A list that took over 10 s to spread withdrew every site](large-list-withdraws-every-site.md)
- [With one of two origins down, a change of leader withdrew every site](leader-change-withdraws-every-site.md)
- [A leader that had missed a new site acknowledged without it](leader-missed-a-new-site.md)
- [Networks whose length had its own field shrank to one address](lengths-in-other-fields.md)
- [A limit passed nearly twice its number in one period](limit-passes-twice-its-number.md)
- [Block lists were acknowledged with wrong or missing entries](list-columns-misread.md)
- [Lists were misread in eight more ways](lists-read-by-guesses.md)
- [A site without a lease served by old rules](lost-withdrawal-opens-the-gate.md)
- [A lost write went unnoticed](lost-write-goes-unnoticed.md)
- [A block of `::ffff:192.0.2.7` blocked nobody](mapped-address-blocks-nobody.md)
- [A missed request rule shut every gateway](missed-request-rule-shuts-every-gateway.md)
- [The fixes to list files misread or refused files that 0.4.0 read rightly](neighbouring-cells-change-entries.md)
- [Replacing ledger.key unblocked every blocked credential](new-ledger-key-unblocks-credentials.md)
- [A rule's note can drive another operator's terminal](note-drives-the-terminal.md)
- [`ledger lost` killed gateways of 0.2.0 during an upgrade](note-kills-old-gateway.md)
- [A leader of 0.4.0 knows no suspended blocks](old-leader-and-suspended-blocks.md)
- [A sync from an older profile removed a country's IPv6 networks](old-profile-drops-ipv6-networks.md)
- [One site's word was overruled](one-sites-word-was-overruled.md)
- [Ordinary exports were refused](ordinary-exports-refused.md)
- [`//x/v1/tokens` passed a rule on `/v1/tokens`](path-that-begins-like-a-host.md)
- [`rules add` took the brackets off a pattern](pattern-loses-its-brackets.md)
- [`per address` did not limit an IPv6 host](per-address-misses-an-ipv6-host.md)
- [Protecting a network deleted the blocks inside it](protection-deletes-blocks.md)
- [A reader stopped rule writes](reader-blocks-rule-writes.md)
- [A reader could withdraw every site or freeze the leader](readers-use-up-the-loop.md)
- [A site vouches for the old store that filled it](refilled-site-vouches-after-a-restart.md)
- [Refused calls kept their places](refused-calls-leak-places.md)
- [A refused restore had already deleted lists](refused-restore-changes-rules.md)
- [A large list that came during a site's restart took its routes for half a minute](release-passes-a-standby.md)
- [Renaming a service lifted its request rules](rename-lifts-request-rules.md)
- [A draft that no node ever had lifted a renamed service's request rules](draft-lifts-a-renamed-services-rules.md)
- [A repeated restore counts an outage](repeated-restore-counts-an-outage.md)
- [One request could count several times against a limit](request-counts-twice.md)
- [A gateway's restart during a hold withdrew every site](restart-in-a-hold-withdraws-every-site.md)
- [Each restart of a gateway gave every client a new allowance](restart-renews-allowances.md)
- [A restore banned a partner again](restore-bans-a-partner.md)
- [A restore ends blocks whose time should have stood still](restore-counts-an-outage.md)
- [A restore silently lifted rules that every site enforced](restore-lifted-newer-rules.md)
- [Ending a hold lifted every block for a moment](restore-lifts-every-block.md)
- [A restore revived an expired rule](restore-revived-an-expired-rule.md)
- [A restore brought back rules that had expired](restore-revives-expired-rules.md)
- [`rules resume` was confirmed before the hold that it was to end](resume-confirmed-before-the-hold.md)
- [Retiring one of two gateways while a site was down ended acknowledgements](retired-gateway-blocks-acknowledgements.md)
- [Rows of a spreadsheet were skipped as comments](rows-taken-for-comments.md)
- [A rule kept the value of a header in `credential_headers`](rule-keeps-a-listed-credential.md)
- [Real servers read a dropped path or credential where rules saw another](servers-read-what-rules-did-not.md)
- [A short partition doubled a daily limit](short-partition-renews-a-limit.md)
- [A site gave up for good when its filter refused a version](site-gives-up-after-refused-version.md)
- [A version fell when the store was lost a third time in minutes](skips-run-ahead-of-the-clock.md)
- [A spray of values reset a limit that has none](spray-evicts-a-plain-limit.md)
- [A gateway served by old request rules, or by none](stale-request-rules.md)
- [A site that had been cut off vouched for a forced store](stale-site-vouches-for-a-forced-store.md)
- [A stranger could use up the limit of a merchant's certificate](stranger-spends-a-certificates-limit.md)
- [A log that waited for the gateways' word grew without bound](unchecked-log-grows.md)
- [`undo` overwrote later changes](undo-overwrites-later-change.md)
- ["Not known" was read as "none"](unknown-was-read-as-none.md)
- [A site went back when the gateways started last](version-falls-when-gateways-start-last.md)
- [Just after an upgrade, a lost store passed for the real one](version-without-term.md)
- [`rules wait` confirmed a write that a restore had discarded](wait-confirms-a-discarded-write.md)
- [`rules list --within` found nothing in a mapped prefix](within-a-mapped-prefix.md)
- [A leader that woke from a pause gave a stale backup](woken-leader-gives-a-stale-backup.md)
- [A write that a restore had removed was reported as acknowledged](write-retried-across-a-restore.md)
