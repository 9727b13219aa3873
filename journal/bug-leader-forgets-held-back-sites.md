# A leader that reloads lets a held-back site announce

**Found by** a model tester. A site was held back because its `mesh.toml` lacked a running gateway. The leader reloaded, and the site announced at once.

**Cause.** Holds are not stored. A leader that starts or reloads sends its orders before it has heard the sites, and a site that announces is never held back.

**Open.** Waiting for the site's report is not enough, since no other site is sure at that moment, and the site would be let go as the last resort. The
holds need to be stored. The harm is that of [any stale site that announces](bug-stale-site-hangs-moved-connections.md), and `status` still names it.

**Test.** Expected to fail: `test_a_site_stays_held_back_when_the_leader_reloads`.
