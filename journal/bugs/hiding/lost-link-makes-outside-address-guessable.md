# A lost inner link made the outside address guessable

**Found by** a model tester, before release. The gateway's link to the application lost its address for a second. From then on, and across restarts,
the gateway's public end of the tunnels was masked, which answers an outsider's guesses (hiding-without-an-oracle.md).

**Cause.** The gateway asked the routing table for its source towards the application. Without the inner route, the default route answered. The
address was then kept as a former one, and told to the other gateways.

**Fix.** A public source counts only once the application has taken a health check's connection from it. A private one counts at once, as before.

**Cost.** Other gateways learn of a new public source up to a health check later. The gateway's own workers still hide it from the first connection.

**Tests.** tests/faults/test_hidden_addresses.py: `a_lost_inner_link_does_not_make_the_outside_address_guessable`,
`a_gateway_hides_the_public_address_from_which_another_reaches_the_application`.
