# A node took its own pause for its peers' silence

**Found by** a study of unsteady tests. When the machine stalled for 0.4 s, a lightly loaded mesh refused detours with 503.

**Cause.** Reports, pings and acknowledgements were timed against the clock. After a pause every peer looked silent, until its waiting packets had been read.

**Fix.** `Silence` measures how long a peer was silent while its owner was ticking. The mesh's paths, the admission's reports and the detours' router all use it. At most a second of one silence is excused, so a starved node still notices a dead peer.

**Cost.** A peer that dies during a pause is noticed up to a second later.

**Tests.** `Silences.*`, `Supervisors.OfferDetoursAfterTheirOwnPauseUntilTheHostItselfIsSilent`, `Routers.DoNotHoldTheirOwnPauseAgainstAShard`.
