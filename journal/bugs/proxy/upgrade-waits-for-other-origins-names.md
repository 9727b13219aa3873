# An upgrade from 0.4.0 waited for other origins' names

**Found by** a model tester. A gateway's name server did not answer queries for another origin's private zone. `seawall restart` from 0.4.0 held its clients for 10.2 s, and for 0.7 s if those queries were denied. All 60 payments were answered.

**Cause.** A gateway serves only once it has tried every name, so that it can hide the addresses. 0.4.0 saved none.

**Fix.** The new program looks up other origins' untried names in its check before the hand-over, and leaves the answers in the runtime directory. The same holds for a name that is new in the profile.

Two smaller changes were rejected by reading, and not built. Waiting only for its own origin's names, or for only 2 s, leaves an address unhidden when the name server is merely slow. Taking the other origin's word in place of the look-up misses an address that only this gateway's name server gives.

**Test.** `test_an_upgrade_does_not_wait_for_a_name_that_only_another_origin_can_resolve`.
