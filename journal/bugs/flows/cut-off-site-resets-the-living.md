# A site that missed a gateway's start reset its healthy connections

**Found by** a model tester. A gateway stopped, a site heard so and was cut off, and the gateway started again. A connection that came to that site for five seconds was reset after three.
Had the gateway been killed, it survived.

**Cause.** Before it resets the client of a [lost flow](lost-flows-hang.md), a site asks whether any gateway may have that flow. It took one whose last known run had ended to have none.

**Fix.** A gateway that is out of reach counts as empty only while a quorum says that it is silent, which a site that is cut off stops hearing.

**Cost.** With a gateway stopped and no quorum to say so, clients of lost flows get no reset, as when it has crashed.

**Test.** `test_a_site_that_heard_a_gateway_stop_and_missed_its_start_resets_nobody`.
