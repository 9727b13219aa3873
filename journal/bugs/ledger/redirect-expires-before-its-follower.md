# A payment behind a redirect ran again before its retention had passed

**Found by** a model tester. A request followed a redirect some minutes late, and was charged, and its gateway died. Repeats got 409 until the redirect expired, and then ran.

**Cause.** Only the redirect leads to the follower's key. It was renewed with the follower's outcome, so not for one that was still running, or whose gateway never reported.

**Fix.** It is renewed when the follower wins its claim too. If the follower is then declined, that copy is freed, or a client that meets a limiter often would fill the key's 32 places.

At first the request did not wait for that copy, so a gateway that died at once left the old gap. It now waits until a quorum has it.

**Cost.** One more small update for each redirect that a request has followed, and one more round trip for that request.

**Tests.** `AFollowerRunsOnlyOnce`. In tests/faults: `kept_for_a_whole_retention`, whose key `cut` is this case, and `declined_many_times`.
