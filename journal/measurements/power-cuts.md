# Power cuts that drop unsynced writes

The lab's own power cuts keep unsynced writes. **Does a real one lose an acknowledged response or rule, or run a payment twice?** In two runs it did not.

Three gateways and three controllers each had a virtual machine, whose programs were killed and whose unsynced writes were dropped. They restarted 4 to 8 s later.
A seventh had six sites, the applications and the lab's clients, with 1,500 keyed requests and 2,000 rule changes a second.

The lab's clients never repeat a request that was answered. So a model tester's own client also made payments, and repeated each acknowledged one 45 s later.
Its second program added rules one at a time, and listed them at the end.

| | First run | Second, with etcd committing every 10 s |
| --- | --- | --- |
| The five promises | Kept | Kept |
| Cases of promise 1 | 629,301 | 628,955 |
| Repeats that got the first response again | All 15,319 | All 14,841 |
| Acknowledged rules still listed, with rising versions | All 238 | All 186 |

| Power cut of | Seconds with over 2% late, in each run | Lost outcomes |
| --- | --- | --- |
| One gateway | 8, 9 | 68, 78 |
| Two, which is a majority of voters | 16, 20 | 117, 143 |
| All gateways, twice a run | 12 to 14 | 207 to 257 |
| Each controller in turn, the leader among them | 0 | 0 |
| All controllers | 0 | 0 |
| All six machines | 63, 53 | 271, 249 |

A lost outcome is a request that was running at the cut. Its client had no response, and its retry gets 409.
These cuts tear no block, and any sync saves all earlier creates and renames, so they would not show a missing sync of a directory.
