# One site's word was overruled

**Found by** a model tester. The host of the gateway and the controller was restored while one of two sites was down. The other enforced a newer rule. The leader erased it, and the next backup overwrote the good one.

**Cause.** A loss took the word of a gateway or of most sites.

**Fix.** One site is enough [until the store is proven](../../decisions/rules/whose-word-clears-a-store.md), once for each start. So a faulty site cannot hold the log again and again.

**Tests.** `OneSitesWordHoldsAStoreThatWentBackWithTheGateways`, `AfterTheGatewaysHaveRestartedABackupAwaitsEveryNode`.
