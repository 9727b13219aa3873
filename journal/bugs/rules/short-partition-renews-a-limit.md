# A short partition doubled a daily limit

**Found by** a model tester. A client spent 10 of 10 while another gateway was cut off for 3 s. Well after that had ended, it got 10 more there.

**Cause.** Spending is not sent to a gateway that is out of reach, and only a new session made it catch up. A session outlasts a cut of under 10 s.

**Fix.** A gateway that has missed a message is sent [all the meters](restart-renews-allowances.md) once it is back.

**What is left.** If both sides spent during the cut, each ends with the larger count, and not the sum. The sum would need a count for each gateway in every meter, which was not tried.
The test `spent_on_both_sides` is expected to fail.

**Test.** tests/faults/test_limits_after_partitions.py.
