# An import replaced the later pin of a site that was down

**Found by** a model tester. A link was pinned to a prepend, the plan exported, and the link pinned to withdraw. The site went down, and the controller lost its disk. After the import the site returned, and announced.
With the site up, the leader had taken its pin back before the import, which then left it alone.

**Cause.** An imported pin was [stamped](pin-hides-a-lost-drain.md) as a new command.

**Fix.** An export holds the stamps. A pin that the store had lost comes back with its own, so the site's word counts exactly if it is later. A drain is still stamped anew, since an import adds it whatever the site knows.

**Not taken.** The lowest stamp for every imported pin: a site that had missed the pin would lift it.

An export of 0.2.0 has no stamps, and [needed a fix of its own](old-export-replaces-a-later-pin.md).

**Tests.** `test_an_import_replaces_no_later_pin_of_a_site_that_is_down`, `HelmTest.AnImportedPinYieldsToALaterOneThatOnlyItsSiteKnows`.
