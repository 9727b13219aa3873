# One gateway showed another's inner address

**Found by** a model tester. Two gateways reached the application over an inner network. It stored its peer's address with a charge, and 30 of 30
later reads named the other gateway.

**Cause.** A worker hid only its own source address.

**Fix.** Each gateway finds its addresses, tells the others, and keeps the whole list on disk (`gateway/known_addresses.cpp`). The disk matters when a
gateway restarts while the one that it must hide is dead. A gateway also passes on what it has heard, for a newcomer.

**Cost.** A new topic between gateways, and the file `known-addresses`. A gateway of 0.2.0 ignores the topic and tells nothing, so its inner address
is hidden by the others only once it is upgraded.

**Test.** tests/faults/test_hidden_addresses.py: `a_gateway_hides_the_inner_address_of_another_even_once_that_is_dead`.
