# Connections across sites: bugs

A deadline took a slow client for a dead one, or news of an old connection was applied to a new one on the same ports.

- [An answer that was sent in a site's last second never arrived whole](answer-dies-with-its-site.md)
- [Answers were sent into a dead end](answers-sent-into-a-dead-end.md)
- [A site that missed a gateway's start reset its healthy connections](cut-off-site-resets-the-living.md)
- [Clients waited 30 s for their reset when a gateway died in a hand-over](dead-successor-leaves-clients-waiting.md)
- [A test of resets failed once in 300 runs](delayed-ack-resets-early.md)
- [Downloads that share a slow line were reset](downloads-share-a-slow-line.md)
- [An upload that was accepted early lost its tail](early-answer-upload-reset.md)
- [An excess passthrough connection was half accepted](excess-passthrough-is-half-accepted.md)
- [Forged segments could end a connection](forged-segments-end-a-connection.md)
- [Late acknowledgements reset healthy downloads](late-acks-reset-download.md)
- [An old claim that came late reset a healthy connection](late-rival-resets-silent-client.md)
- [Late segments of an upload reset moved connections](late-upload-segments-reset.md)
- [A shard without a spare socket never repeated a lost FIN](lost-fin-is-never-repeated.md)
- [Clients whose flow no site knew hung](lost-flows-hang.md)
- [One lost packet hung a client that waits for a greeting](lost-handshake-hangs-a-listening-client.md)
- [Sites dropped the connections of a service that had been moved or removed](moved-service-flows-dropped.md)
- [Moving or removing a service left its connections hanging](moved-service-hangs.md)
- [New clients were sent by a path that was known to lose long packets](new-clients-take-a-narrow-path.md)
- [A reused port waited for a retransmission](new-cookie-just-below-the-old.md)
- [Nudges failed clients that read ICMP errors](nudges-read-as-errors.md)
- [An old flow kept a dead gateway's client from its reset](old-flow-keeps-reset-from-new.md)
- [One connection could fill an origin's line](one-connection-fills-the-origins-line.md)
- [A shard whose supervisor had died could exit before its last response arrived](orphaned-shard-exits-before-its-last-response.md)
- [A pause of the client's own network reset its upload](own-pause-resets-upload.md)
- [A paused reader with a small buffer was reset in a move](paused-reader-dies-in-a-move.md)
- [Stalled connections were reset before routes could settle](reset-before-routes-settle.md)
- [Links that sites had reset kept their places](reset-links-keep-their-places.md)
- [A client's reset reached the application as a clean end](reset-upload-runs-twice.md)
- [Resets of lost flows passed the limit of answers to one network](resets-pass-the-limit-of-answers.md)
- [A half-closed connection hung after its move into the kernel](restored-socket-has-not-sent-its-fin.md)
- [A port that was used again after an aborted download was reset](reused-port-after-aborted-download.md)
- [A reused port at another gateway hung after 134 MB](reused-port-hangs.md)
- [A restarted site reset healthy connections on reused ports](reused-port-reset-after-restarts.md)
- [A reused port was reset when its first segments were reordered](reused-port-reset-by-old-flow.md)
- [A handshake on reused ports hung while silent ones had all the room](reused-ports-wait-for-room.md)
- [A site that missed a hand-over reset the connections that were handed over](site-that-misses-a-hand-over.md)
- [A site that woke reset the clients of a living gateway](site-that-wakes-resets-the-living.md)
- [A download on a slow line was reset every time](slow-line-download-reset.md)
- [A steady upload on a slow line was reset](slow-link-reset.md)
- [A client that retransmitted after a long power cut was never reset](slow-retransmissions-are-forgotten.md)
- [Paths with an MTU under 1,064 carried no answer when ICMP was lost](small-mtu-black-hole.md)
- [An upload on a connection that had been closed 100 s before hung](stale-connection-hangs.md)
- [A site that missed a new gateway hung the connections that moved to it](stale-site-hangs-moved-connections.md)
- [Waiting IPv6 clients hung when their site died and the nearest had only IPv4](stand-in-lacks-the-family.md)
- [A steady reader was reset as stalled](steady-reader-reset.md)
- [A client that only waited got no reset after a power cut](waiting-client-is-forgotten-in-a-power-cut.md)
