# Keys that were claimed and never sent stay lost after a power cut

**Open.** Their retries get 409 until an operator frees them.

**Cause.** The list of unsent claims is in memory, since an out-of-date copy on a disk would free a key that ran. The test's keys are those of pipelined requests, which are claimed ahead of their turn.

**A try** claimed no key ahead. The test passed. With 80 ms between origins, a pipeline of 16 payments then took 2.0 s in place of 0.8, in each of five turns.
And the bug stays for every key that is being claimed, or waits for a permit, when the power goes. It was not kept: it slows every pipeline to spare up to seven keys for each at a power cut.

**Test.** `freed_after_a_power_cut` in tests/faults/test_ledger_upkeep.py, which is expected to fail.
