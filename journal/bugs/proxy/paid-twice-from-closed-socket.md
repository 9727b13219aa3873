# A closed socket still delivered its payment

**Found by** a model tester.

**How it showed.** A payment was written during a partition and given up. The operator found no trace and said `not-run`, the retry ran, and 15 s later so did the first attempt.

**Cause.** After an orderly close, or a process's death, the kernel goes on retransmitting.

**Fix.** Every connection to an application has `SO_LINGER` 0 from the moment that it is taken. That is lifted only once an answer shows that the request is wanted.

A reset does not take back what has already reached the application's kernel: Linux lets that be read. So it cannot replace holding the permit.

**Test.** `test_requests_that_were_given_up_in_a_partition_never_arrive` in `tests/faults/test_cap.py`, and `Pools.AWorkersDeathResetsARequestThatIsOnItsWay`.
