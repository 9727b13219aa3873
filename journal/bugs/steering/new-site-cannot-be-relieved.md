# A new site or link began with a withdrawal's penalty

**Found by** a model tester. A flood on a new site's peering link was not moved.

**Cause.** Epochs list only links that are not plainly announced, so a link that they had never known read as announced, and then as withdrawn until
it came up.

**Fix.** A link that the stored state lacks is withdrawn in all its epochs. That alone moved the flood only after 25 s, in 4 runs of 5. The exported
state showed clients on the new link dated to before it was announced, because routes are taken to need 3 s; no world fits that. Such a sighting now
belongs to the first epoch that announces the link.

**Test.** `HelmTest.ANewSiteBeginsWithoutAPenalty`, `HelmTest.ClientsOnALinkThatHasJustComeUpAreNotDatedToBeforeThat`.
