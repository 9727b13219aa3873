# A new leader forgot when the posture was restored

**Found by** a model tester. After a reload of the leader, a flood that returned within the hour was followed by 300 s of waiting, not 600.

**Cause.** That time was not part of the stored state. So a wait neither doubled nor fell back across a reload or an election.

**Fix.** It is stored, as `restore_age_s`. The tester also met a longer wait, for flap penalties to decay. That one is meant, and is now in the manual.

**Test.** `HelmTest.TheHoldDownDoublesAndFallsBackThoughTheLeaderChanges`.
