# An undrain did not bring back a link that the leader did not know

**Found by** a model tester, before release. A drained site got a renamed neighbour before the controllers did. `undrain` succeeded, and the link stayed withdrawn.

**Cause.** A site keeps the last lever of a link that its orders do not name, and took the drain for that lever.

**Fix.** The drain is applied on top of the levers, and is no part of what is kept.

**Test.** `test_an_undrain_brings_back_a_link_that_the_leader_does_not_know_yet`.
