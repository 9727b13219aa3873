# A block of the backhaul's range made sites answer exactly the hidden addresses

**Found by** a model tester.

**How it showed.** Under `drop 10.0.0.0/8`, a site answered 4 of 256 SYNs from the backhaul's /24: those from the nodes' addresses.

**Cause.** The list `mesh` allowed every node's address, though rules never apply to a host's own traffic.

**Fix.** That list now holds only the prefixes and the addresses of BGP sessions, which the outside knows.

**Test.** `test_a_block_of_the_backhauls_range_singles_out_no_node`.

**Cost.** A client on a node's own address can now be blocked like any other. `protected` prevents that.
