# Gateways lost their last second unnoticed

**Found by** a model tester. Three gateways came back on disks a second old, while the controller and the site stayed up. Eight of eight payments ran again.

**Cause.** Voters that need no receipts told the keepers how far they had got only every 10 s.

**Fix.** They tell at once, and then at most every 50 ms. A rebooted majority [waits for those keepers](../../decisions/ledger/waiting-after-a-reboot.md).

**Cost.** Telling all keepers so often would be 60,000 messages a second from 48 gateways to 63 keepers. So each word goes to the controllers and to one site, in turn. By arithmetic that is at most
960 small messages a second at a controller, and 24 at a site. Keepers still write once a second. No claim waits for any of it. The CPU time was not measured.

**Tests.** `lose_their_last_seconds`, `OneOfManyVotersTellsTheControllersAndOneSiteAtOnce`, `ASiteThatHadGoneIsAwaitedOnlyIfAnotherKeeperHasRestarted`.
