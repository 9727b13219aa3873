# A forger could give his SYN another's hash

**Found by** the developers, in [the work that was set aside](../../decisions/project/unreleased-work.md).

**Cause.** The flow and the sequence number were joined by "exclusive or" before the keyed hash. So the SYNs of a /24 had only 2^32 hashes, and anyone could choose two that collide.
A SYN could then pass for the repeat of another, and use the allowance for repeats.

**Fix.** The flow is hashed first. It costs two more multiplications for each SYN.

**Test.** `Limits.NoSequenceNumberMakesASynPassForAnotherFlowsRepeat`.
