# Closed connections took every flow entry

**Found by** a model tester: one client that never closed its end filled a table of 3,000 in 30 s, and every other address was refused. The lab had shown the same behind a full link, where few clients can confirm a close.

**Cause.** A closed flow stayed for 70 to 300 s. Admission reckoned with 2 s, and charged no source.

**Fix.** Each gateway has the whole directory, so it knows how full the sites' tables are. Above 90% it resets and forgets its lingering flows, the heaviest source's oldest first. That is below the 94% at which
admission evicts or refuses anyone. A short linger for all was rejected: a client that an outage kept from its reset would hang, though the table had room.

A handshake that nothing follows also held a site's entry and was charged to nobody. Past a source's share, it now gets a socket, which admission counts.

| A client can make them hold | Until | Bounded for one source by |
| --- | --- | --- |
| A site's provisional entry, and a gateway's silent handshake | Adoption, or the reset after 4.1 s | 1/64 of `filter.flows` at each gateway |
| An open flow, at every site and gateway | Its owner closes it | Admission's count of sockets |
| A lingering flow, and the kernel's closed socket | The client confirms, or the table is crowded | Giving way first |
| Probes, nudges and scoreboards | The flow ends | One of each for a flow; 64 ranges |
| A spent cookie | Its key expires | `filter.handshakes_per_source_per_s`; keys rotate faster past 3 million |

**Cost.** In a crowded table, a client that misses the last reset gets no other.

**Tests.** `test_a_client_that_never_closes_leaves_flow_entries_for_others`, `OldFlows.ThatNobodyConfirmsGiveWayOnlyInACrowdedTable`, `OldFlows.GiveWayToTheConnectionsOfOtherGateways`,
`OldFlows.OfSilentHandshakesAreFewForEachSource` and `ClosedFlows.SpareLightSourcesAndAnswersThatAreGettingThrough`.
