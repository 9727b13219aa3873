# `resolve done` freed a key on full disks

**Found by** a model tester. With the voters below their reserve, the command printed "unused" and succeeded. The retry was charged again.

**Cause.** It sent a successor and freed the old attempt at once. A full voter dropped the successor as unknown, confirmed it, and applied the rest.

**Fix.** A full voter stores successors. Each step of a resolution is read back from a quorum before the next is sent, which also covers voters of 0.4.0.
`resolve` and `resolve-all` fail unless the key ends as asked.

**Cost.** A resolution takes a round trip for each step.

**Test.** `test_a_key_that_is_resolved_as_done_on_full_disks_does_not_run_again`.
