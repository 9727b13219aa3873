# A site that missed a new knock key became a black hole

**Found by** a model tester. `status` showed one config. Once the gateways had restarted, the site reached none, announced on and was called ready.

**Cause.** The fingerprint leaves out the key, and a site that had once caught up never lacked gateways again.

**Fix.** Nodes report a 16-bit tag of the key, and `status` lists those that differ. It is not in the fingerprint, which would then differ between
versions and from a user's profile. A site that reaches no gateway [withdraws](site-with-controller-is-black-hole.md), and says why.

**Test.** `test_a_site_that_missed_a_new_knock_key_is_shown_and_then_withdraws`.
