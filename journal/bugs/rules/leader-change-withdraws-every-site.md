# With one of two origins down, a change of leader withdrew every site

**Found by** a model tester. The router had no route at all until a new leader vouched.

**Cause.** A lease needed the leader or a majority of gateways, and an election outlasts a lease.

**Fix.** An acknowledgement needs a majority of gateways, which meets any half. So half now carry a lease, for 10 s after the last full proof. Without that limit, [a roster could not lose half of its gateways](retired-gateway-blocks-acknowledgements.md). The lease's model has three gateways, and does not cover this.

**Test.** `RolloutTest.OneOfTwoGatewaysCarriesTheLeasesThroughAnElection`.
