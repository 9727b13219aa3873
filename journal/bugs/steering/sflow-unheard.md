# sFlow from an IPv6 neighbour, or from an agent without an address, was not heard

**Found by** a model tester.

**Cause.** The site listened on IPv4 alone, and read any agent that was not IPv4 as IPv6.

**Fix.** A site with an IPv6 neighbour listens on both families, and an agent of unknown type has no address to skip.

**Test.** `test_sflow_from_an_ipv6_neighbour_is_heard`, and the `Sflow` unit test.
