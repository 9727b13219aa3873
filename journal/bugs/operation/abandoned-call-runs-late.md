# An `undrain` ran a second time, after a later `drain`

**Found by** a model tester. A follower that was parted from the mesh for 3 s answered 503, and the command succeeded at the next controller. When the partition healed, the follower's stream
delivered the call, which lifted the operator's next drain. A gateway that had been frozen likewise ran a `resolve` long after its command had failed.

**Cause.** Giving up on a relayed call did not take it back, and a call had no deadline.

**Fix.** The node that gets a write asks its caller whether it is still wanted, and runs it only if the answer comes within 1.5 s. A caller gives up only after 2 s of silence. A deadline in the call would have needed clocks that agree.

**A bug of that fix.** A second tester put a site 1.7 s away. No answer came in time, and the caller never gave up, so the call hung for as long as the link was slow, ready to run whenever it recovered.
A node now holds a call for at most 10 s, and then answers 503.

**Two more.** A rule write with an `id` was not asked about, since its repeat is recognised. One that was never repeated could still lift a later block, so every write is now asked about.
And a site over 1.5 s away could be given no command, though that is when it needs `rules override`. The caller now says how long it will wait, 1.5 s more than the round trip, and does.

**Left.** A call from or to 0.2.0 may run late. One that a frozen controller was sent has [its own file](frozen-controller-runs-a-call-late.md).

**Cost.** One more round trip for relayed writes. They are refused while that takes over 6.5 s.

**Tests.** `test_a_command_that_a_follower_gave_up_on_does_not_run_after_the_next`, `test_a_rule_write_that_a_follower_gave_up_on_does_not_run_after_the_next`, `test_a_command_runs_over_a_slow_link`, `ApiTest.ARelayedWriteThatItsCallerNeverConfirmsGets503AndDoesNotRun`.
