# A cut-off gateway forgot relayed rules, and spared former partners

**Found by** a model tester, at a gateway that heard no controller.

| How it showed | Cause | Fix |
| --- | --- | --- |
| The site lost its lease, and ten of ten blocked requests ran on its open connections. | Relayed rules lasted only while a site with a lease named them. | While no site has a lease, their last word stands. |
| An address that had left `protected` still passed. | Only controllers sent that list. | Sites get it too, and pass it on. The gateway keeps the addresses that are in both, so a site can add nobody. |

**Cost.** Each site holds the list, and gets it whole at each change. **Left.** A site that hears no controller either has no newer list to pass on.

**Tests.** `tests/rollout/stale_node_test.cpp`.
