# A range whose two voters stopped together waited for both

**Found by** the design, and shown by a model tester. With one of them back, a majority was up, and the range's keys still got 503.

**Cause.** A voter could not tell that its disk was not old, so each start was a new run, which stands for no past.

**Fix.** Before it says anything, a voter notes its run, its log's end and its roster's version in the runtime directory. A process whose disk and roster have got as far
takes that run up again. To the protocol that is a pause, which it always allowed. The roster matters because a run must not go back to a term that it has been seen to leave.

**Not fixed** after a reboot, which empties that directory. The keepers' word is a little behind, and here any gap could charge twice.

**Cost.** One small write to memory for each commit.

**Tests.** `test_keys_are_served_once_a_majority_of_origins_is_back`, `test_a_voter_on_a_snapshot_does_not_stand_in_for_one_that_stopped_with_it`, `Voter.KeepsItsRunOnlyIfItsDiskHasAllThatItSaid`.
