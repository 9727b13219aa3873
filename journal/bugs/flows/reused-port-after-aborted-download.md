# A port that was used again after an aborted download was reset

**Found by** a model tester. Clients broke off a download and connected again from the same port. Up to 13 of 120 were reset, on a line that neither lost nor reordered.

**Cause.** One gateway's cookies lie within 2 MB, so the new one often fell among the old answer's unacknowledged bytes. The handshake passed for a segment of the old connection, and the kernel answered it with a reset.

**Fix.** A segment with a valid cookie belongs to the old connection only if its sequence number is close too: within 1 MB while that is open, and not beyond what the client had sent once it has ended.
After the client's reset, no segment beyond that is taken at all.

**Cost.** A segment that follows over 1 MB of loss, and is the one in 2 million that bears a valid cookie by chance, ends its connection.

**Tests.** `test_a_port_is_used_again_at_once_after_an_aborted_download` and `Tracker.TakesNoNewCookieForAnAcknowledgementOfALongAnswer`.
