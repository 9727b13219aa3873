# A controller with a shorter retention let payments run twice

**Found by** a model tester. The gateways had 660 s, and the controller 300 s after a missed or withdrawn reload. It forgot a moved host name, or stopped refusing a lost disk's keys, and 10 of 10 payments ran twice.

**Cause.** Each node aged things by its own file. A voter with the shorter value forgot keys early in the same way.

**Fix.** Gateways report their `retention_s`, and the roster records the longest. It falls only when every gateway that is not retired has reported a shorter one. Controllers, voters and owners use the longer of that and their own. A voter keeps it in its head, since it may expire records before it hears a roster.

**Cost.** Three optional fields. A lower retention takes effect only when all gateways are up and have it. Gateways of 0.5.0 report none.

**Tests.** `Retention.FallsOnlyWhenEveryGatewayHasAShorterOne`, `BookTest.KeepsKeysForTheRostersRetentionIfThatIsLonger`. The tester's three cases take seven minutes each, and were run by hand.
