# A site that was cut off with the controller kept its route

**Found by** a model tester. It reset its 20 clients and refused all others, while three origins and another site were well.

**Cause.** The controller gave it a lease, and testified that every gateway was dead.

**Fix.** A witness that reaches no gateway and no majority of the sites does not testify. A site that has reached no gateway for 3.5 s withdraws,
unless a quorum says that all are dead. Withdrawing in that case too would flap every route of the mesh when a lone gateway restarts, and leave
clients without their resets.

**Cost.** If every gateway and half of the sites are down together, the other sites withdraw, and reset nobody until a gateway is back.

**Test.** `test_a_site_that_is_cut_off_with_the_controller_withdraws_and_resets_nobody`,
`test_sites_stay_announced_to_refuse_clients_when_every_gateway_is_dead`.
