# A refused WebSocket's connection was reused for payments

**Found by** a model tester.

**How it showed.** uvicorn refused handshakes with 403 and closed without saying so. Other clients' payments got 502 and a lost key.

**Cause.** The connection was pooled like any other.

**Fix.** None is reused after an offer to upgrade.

**Test.** `Pools.NoneIsReusedAfterARefusedUpgrade`.
