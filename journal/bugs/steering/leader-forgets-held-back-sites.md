# A leader that reloaded let a held-back site announce

**Found by** a model tester. A site was held back because its `mesh.toml` lacked a running gateway. The leader reloaded, and the site announced at once.

**Cause.** Holds were not stored. A leader that starts or reloads sends its orders before it has heard the sites, and a site that announces is never held back.

**Fix.** Holds are part of the stored state. In its first 3.5 s a leader lifts none, since no other site is sure yet and the held one would pass for the last resort.

**Test.** `test_a_site_stays_held_back_when_the_leader_reloads` and `..._restarts`.
