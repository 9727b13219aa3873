# Flowspec policers left the link full, and were never tightened

**Found by** a model tester. After 50 s of a flood in both families, the link still dropped 45% of its packets. With small frames in one family, it dropped 15%.

**Cause.** Each prefix gets 90% of the link, and the rate ignores the wire's overhead. The correction to 80% is within the planner's tolerance, so it is never made.

**Fix.** While a policed link stays full and no counters tell by how much, the rate is halved at each step. Other corrections are divided among the policers that seem to be in use. A neighbour is taken to ignore its policers only if more passes than all of them together allow.

Dividing the rate by the number of prefixes was weighed and dropped: with 16 prefixes, new clients of those that are not flooded would get a sixteenth of the link.

**Cost.** The first correction still takes 12 s. A link that known clients fill alone now polices unknown ones harder.

**Test.** `test_policers_pass_no_more_than_their_link_carries` in `tests/faults/test_steering_gaps.py` fails on 0.4.0. It adds up the rates at the router, and does not enforce them.
