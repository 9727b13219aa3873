# Flowspec policers left the link full, and were never tightened

**Found by** a model tester. After 50 s of a flood in both families, the link still dropped 45% of its packets. With small frames in one family, it dropped 15%.

**Cause.** Each prefix gets 90% of the link, and the rate ignores the wire's overhead. The correction to 80% is within the planner's tolerance, so it is never made.

**Fix.** It is not fixed yet.

**Test.** `test_policers_pass_no_more_than_their_link_carries` in `tests/faults/test_steering_gaps.py` is expected to fail. It adds up the rates at the router, and does not enforce them.
