# A stopping gateway dropped WebSocket messages that it had acknowledged

**Found by** a model tester. A client had 1,000 messages acknowledged, and the application read 20 a second. After a SIGTERM, 241 never arrived.

**Cause.** Only bytes for the client counted as work, and the last stage ended a WebSocket at once.

**Fix.** The first stage also waits for an application that is behind. In the last, a WebSocket closes at the first moment at which it has passed on all that either end has sent.
If none comes within 5 s and the application is behind, the gateway takes all that it has acknowledged, resets the client, and delivers the rest. The stop waits for that.

**Cost.** A slow application can keep the first stage going for 11 minutes. It prolongs the last for as long as it takes some of that rest every 75 s.

**Left.** Messages to a client that is still behind after those 5 s are dropped. So are the replies to that rest.

**Tests.** Those of WebSockets in `tests/proxy/stopping_test.cpp`. The tester's case now delivers 1,000 of 1,000.
