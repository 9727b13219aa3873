# A change of leader delayed the baseline's return by up to five minutes

**Found by** a model tester. The leader was restarted four minutes after a flood. Two minutes later the site still prepended.

**Cause.** The stored state holds ages as of its last write, and a calm leader writes only every five minutes. The next one takes them for the present ages.

**Fix.** The stored state says when it was written, and when the next write is due. A new leader adds the time that has passed, up to that limit, so a wrong clock cannot add more. During a flood the state is written every 15 s. Otherwise the added time would have ended a hold-down early.

**Cost.** One write of the state every 15 s during a flood. The format keeps its number, and gains `stored_at` and `next_store_s`.

**Test.** `test_a_new_leader_knows_how_long_ago_a_flood_was` in `tests/faults/test_steering_gaps.py` fails on 0.4.0. It reads a decision's age, and does not wait for the baseline.
