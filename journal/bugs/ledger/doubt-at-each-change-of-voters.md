# A gateway without answers refused keys at each change of voters

**Found by** a model tester. The gateways of an idle mesh were upgraded before its controller, and one was then killed under load: the others gave 840 refusals in about 5 s.
With `ledger = false` on every service, the gateway of a retired origin never got clients again.

**Cause.** While no secret is recorded, [a gateway with no answer waits until it has a seat and has caught up](key-replaced-in-the-upgrade.md). It went back to waiting whenever it had more to copy, and it waited although it had no keys to take.

**Fix.** Having caught up once is enough, though an answer that does not open still stops it. A gateway with no service that uses the ledger has no doubts.

**Left.** In an upgrade, a retired origin's gateway gets no clients until one that has a seat is upgraded too. It has nothing to try its secret on.

**Tests.** `KeyEditions.CatchingUpOnceIsEnough`, `test_a_gateway_without_a_seat_gets_clients_when_no_service_uses_the_ledger`.
