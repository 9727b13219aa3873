# An export of 0.2.0 replaced the later pin of a site that was down

**Found by** the developers, when they [gave exports their stamps](import-replaces-a-later-pin.md).

**Cause.** Such a file has no stamps, so its pins counted as new commands.

**Fix.** Its pins get the lowest stamp. Those that an upgrade finds in the store get the next, since the store is no older than its exports. A site's word therefore wins if it has heard any leader of this release.
A plan that was written by hand has no stamps either, and its pins are new. It differs in lacking `learnt`, which every export has.

**Left.** A site that has been down since before the upgrade has no pins to tell of: the orders of 0.2.0 held only levers.

**Test.** `HelmTest.APinFromAnExportWithoutStampsYieldsToTheSitesButOneWrittenByHandDoesNot`.
