# Nudges failed clients that read ICMP errors

**Found by** the developers, by reading. A client with `IP_RECVERR` lost its request to two seconds of loss.

**Cause.** A nudge is an ICMP error, and was sent a second into any stall.

**Fix.** While no way in is troubled, nudges wait 4 s, in which TCP tries four times by itself. Under trouble they still go at once, since without them
[backoff kills connections](stalled-connections.md), and such a client still sees the error.

**Test.** `test_a_client_with_ip_recverr_outlives_two_seconds_of_loss`; expected to fail with six.
