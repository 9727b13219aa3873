# Repeats of large answers aborted the gateways

**Found by** a model tester. 720 repeats of 1 MB answers at once ended one to three gateways on an assertion.

**Cause.** A voter put the answer for every ask of a batch into one reply, and the mesh asserted that a message is under 64 MiB.

**Fix.** Splitting the reply is not enough: the same bytes would overfill the session's 256 MiB, and two voters sent each answer. So a vote brings up to 2 KiB and offers
anything longer, which the owner fetches from the nearest voter within a window of 8 MiB. The limit travels in the ask, in a field that 0.2.0 leaves at zero, so both releases work together.
Replies and batches are cut at 1 MiB too.

**Siblings.** The outbox sent its whole backlog at once, which could end the session again and again; it now has a window. A message that is too long ends its session, with an error.
A datagram that is too long goes as a message, as [the cap's report](../proxy/many-services-crash-gateways.md) needs. The callers of the other assertions, on addresses
and on the order of rule versions, were read, and check their input first.

**Cost.** The replay of an answer over 2 KiB takes one more round trip to the nearest voter, which is usually local.

**Tests.** tests/faults/test_ledger_store.py: `many_repeats_of_large_answers`; `Outbox.SendsABacklogOnlyAsFastAsItIsStored`; `SwitchboardTest.ADatagramThatOutgrows…` and `AMessageThatIsTooLong…`.
