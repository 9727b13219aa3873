# A stopping gateway dropped WebSocket messages that it had acknowledged

**Found by** a model tester. A client had 1,000 messages acknowledged, and the application read 20 a second. After a SIGTERM, 241 never arrived.

**Cause.** Only bytes for the client counted as work, and the last stage ended a WebSocket at once.

**Fix.** The first stage also waits for an application that is behind. In the last, a WebSocket closes at the first moment at which it has passed on all that either end has sent.
If none comes within 5 s and the application is behind, the gateway takes all that it has acknowledged, resets the client, and delivers the rest. The stop waits for that.

**Cost.** A slow application can keep the first stage going for 11 minutes. It can prolong the last by 30 s.

**A mistake in the first fix.** The last stage waited for as long as the application took something every 75 s. A model tester sent 3 MB to one that read 20 KB a second, and a lone gateway still served nobody after 100 s.
The rest now gets 25 s. That keeps a stop within the 12 minutes that systemd allows, even after a whole first stage.

**Left.** Messages to a client that is still behind after those 5 s are dropped. So are the replies to that rest, and what the application has not taken of it in time.

**Tests.** Those of WebSockets in `tests/proxy/stopping_test.cpp`. The tester's case now delivers 1,000 of 1,000.
