# Nudges failed clients that read ICMP errors

**Found by** the developers, by reading. A client with `IP_RECVERR` lost its request to two seconds of loss.

**Cause.** A nudge is an ICMP error, and was sent a second into any stall.

**Fix.** While no way in is troubled, nudges wait 4 s, in which TCP tries four times by itself. Under trouble they still go at once, since without them
[backoff kills connections](../../decisions/flows/stalled-connections.md), and such a client still sees the error.

**No more can be done.** No packet shows the option. After seven seconds of loss, a client that waits 12 s lives only if it is nudged, since its own next try comes at 13 s. One with `IP_RECVERR`
lives only if it is not. The first kind is the common one. Nothing else wakes Linux's timer: an ACK must cover new bytes, a SACK may not begin at the first missing one, and "too big" must shrink the path.

**Test.** `test_a_client_with_ip_recverr_outlives_two_seconds_of_loss`; expected to fail with six. The other side is `test_a_client_that_waits_twelve_seconds_outlives_seven_of_loss`.
