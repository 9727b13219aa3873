# Late segments of an upload reset moved connections

**Found by** a model tester, before release, in the fix for [late acknowledgements](late-acks-reset-download.md). Clients sent and got 200 KB while their route left a site with a queue of 2 s.
Afterwards 3 to 6 of 20 were reset.

**Cause.** A segment counted as late only if its sequence number was within 64 KB, so two older ones passed for a rival on the same ports. A probe should still have cleared the client.
But a contest that began during a stall sent none, and the end of the stall did not make up for it.

**Fix.** A late segment may be 32 MB behind in either direction. A stall that ends with a rival's claim standing is followed by probes.

**Tests.** `test_connections_outlive_a_move_in_mid_upload_away_from_a_site_with_a_full_queue`, `OldFlows.AreNotInferredFromAnUploadsSegmentsThatWereLongOvertaken` and `OldFlows.AreNotEndedByStraysThatCameDuringAStall`.
