# A change of leader delayed the baseline's return by up to five minutes

**Found by** a model tester. The leader was restarted four minutes after a flood. Two minutes later the site still prepended.

**Cause.** The stored state holds ages as of its last write, and a calm leader writes only every five minutes. The next one takes them for the present ages.

**Fix.** It is not fixed yet.

**Test.** `test_a_new_leader_knows_how_long_ago_a_flood_was` in `tests/faults/test_steering_gaps.py` is expected to fail. It reads a decision's age, and does not wait for the baseline.
