# Idle bots shut clean clients out

**Found by** a model tester. In a lab run in which bots opened 45 idle connections a second while 2,500 clean ones grew to 3,800, at 4,500 flow entries, clean clients were refused at the SYN from 55% of the caps on: 511 needless refusals, and 92.0% on time.

**Cause.** Bots' connections that asked for nothing were kept for 75 s. Eviction chose the newest, which it could not close for 5 s, and counted them as gone at once. So the sites' tables
were full while admission saw 94%.

**Failed try.** Counting them truly, with 2 s to go, left 77 needless refusals. Spread over the gateways, a bot holds one or two connections at each, just as a clean newcomer does, so both were evicted and refused.

**Fix.** What sets a bot apart is that it has asked for nothing. Above 91% of the sockets or flow entries, which is before any eviction, a connection has 5 s for its first request. The same run then had
no refusal.

**Cost.** At such times a client that connects ahead of need is reset, unless it is a partner or protected.

**Test.** tests/faults/test_held_by_clients.py: `idle_bots_go_before`.
