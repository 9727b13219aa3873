# A shared address was refused by a gateway with sockets to spare (lessened, still open)

**Found by** the lab, as needless refusals in `faults-smallest`, which 0.2.0 did not have.

**How it showed.** One address that many clients share had its handshakes reset at about 75% of the cap: 13, 0 and 3 times in three runs, of which the first was short of CPU and invalid.

**Cause.** The scenario's clients want all of the gateway's `max_connections`. Most hold one connection, which is never evicted, so the gateway stays at 96%. From there, the
[fix for a hoarder](one-source-takes-all-sockets.md) refused any source that held more sockets than were free. At 1:2000 that is 19.

**Fix.** A source may hold three for each that is free. Two more runs had no violation, though both passed 96%.

**Cost.** A source that uses all its connections again, and holds up to 6% of the sockets, can now take a gateway to the 98% at which sites refuse everybody. That was 2%.

**Still open.** A larger pool is refused as before. Serving it would give away the last sockets, and with them every other newcomer's place. Evicting clients that hold one connection would make room, but ends
established connections for new ones. Neither was built.

**Test.** `test_a_shared_address_is_served_by_a_gateway_with_few_requests_and_few_sockets_left`. Its larger case is expected to fail.
