# Waiting clients hung after their router's MAC address changed

**Found by** a model tester.

**How it showed.** With a session over IPv6 or a multihop one, 20 payments ran, and none got a response or a reset in 85 s.

**Cause.** On such links each client's last Ethernet header is remembered. A client that waits sends nothing to renew it, and the gateway's probe "by any link" found the same dead header.

**Fix.** A reply for any link now takes a transit's latest router before the client's own. That is stale too if nobody else has spoken, so after 4 s of silence the gateway sends every second probe through a site that it draws at random. The client's answer shows the new router.

**Test.** `HybridTcps.FindAWaitingClientThoughItsSiteWritesToARouterThatHasGone`.

**Still open.** A mesh of one site waits until any client's packet has come by the new router.
