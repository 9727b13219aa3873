# A count rule found no cell in a nearly empty table

**Found by** `RuleTables.AgreeWithTheReferenceThroughAnyChanges`, which failed about once in 300 runs. The first failure had IPv6 rules, so we suspected their lookup.
That was wrong. The one failure in 271 runs that we caught with its secret had only IPv4 rules, 47 of them counting, and two packets in `uncounted_packets`. No verdict was wrong.

**Cause.** A rule tried four neighbouring cells of 16,384. One round of `scatter` is nearly linear in keys that differ in their upper halves, so some secrets give related prefixes nearly the same cell.
And with a perfect hash, four tries still fail long before the table is full. Such a rule's packets were counted as `other_rules`.

| Simulated tables of random keys in which some rule had no cell | 500 rules, 5,000 tables | 4,000 rules, 300 tables | 8,192 rules, 300 tables |
| --- | --- | --- | --- |
| Four neighbouring cells | 1 | 300 | 300 |
| The same after two rounds of the hash | 3 | 300 | 300 |
| Four cells of a `Probe` | 0 | 294 | 300 |
| 32 cells of a `Probe` | 0 | 0 | 0 |

**Fix.** A rule tries 32 cells, by double hashing after two rounds. We first used `Probe`, and 15 of 8,192 rules were counted twice: its sequence can repeat a cell, and the reader adds up all of a rule's cells.
An odd stride repeats none. In a full table, a packet of a rule without a cell now reads 32 cells, not four. We did not time that.

**Tests.** `RuleTables.AgreeUnderASecretThatGivesCountRulesNeighbouringCells` and `CountEachRuleApartWithHalfOfTheCellsTaken` both fail on the old code. The test that found it then passed 3,000 times in 3,000.
