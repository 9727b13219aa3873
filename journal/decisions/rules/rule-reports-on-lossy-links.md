# The independent check's reports on lossy links

`lossy.txt` of the [independent check](../../measurements/independent-check.md) was run again, once, on three busy cores. Of 9,663 SYNs that were owed a drop on a clean path, none passed, and no lifted rule was enforced.

The judge reported 15 rollbacks: a port that went unanswered in two rounds, and was answered in the third. In all 15 the first of those rounds came before the rule was even submitted, so that probe
was lost. In 12 the second did too, and in the other three it came within 0.1 s of the submission and over 0.8 s before the acknowledgement. None shows a site going back.

It also reported 13 silent sites, all on lossy paths. The record cannot tell those from a full link, so they are a limit of that judge and show no fault of a site: it reports any 3 s in which no probe was answered, whatever the path lost. The run's other reports, of refusals and broken connections, were not looked into.

## Other leads on the store

| Lead | Outcome |
| --- | --- |
| A follower that is cut off from the gateways, with a controller down, answers 503 for a write that the leader could take | No bug. It passes nothing on, and the command tries the next controller |
| A follower on 0.2.0 passes on a backup of over 60 MiB still compressed | Not tried. 0.2.0 could not pass such a backup on at all, and it lasts only until that follower is upgraded |
| One panic of etcd | Still unexplained |

## Overlapping faults

A model's script wrote rules and probed two sites while it forced, retired and restored, each also during a random partition, among power cuts, old disks and absent gateways. Four seeds with three controllers
(43 faults) and four with five (35) showed no lost write, stale site or rollback. Writers rested from each backup to its restore.
