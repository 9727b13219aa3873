# Rosters in a large mesh

## The problem

No ask or vote may be read under an older roster than its sender's. So every lane sends each version to every lane that it talks to, ahead of its next message.
With 30 gateways of six shards that is about 12,600 copies of 21 to 26 KB, or 270 to 330 MB for each version, and a restart makes several versions. A voter's network thread parsed 200 of the copies
only to find that it had that version. The first roster of such a mesh lists every node in every range, and has 167 KB.

## Options

| Option | For one version at full size, worked out | Outcome |
| --- | --- | --- |
| Send the version's number, and hold the sender's messages until the receiver's supervisor has fetched the roster | About 12 MB | A prototype cut a restart among 18 gateways from 123 MB to 26. But every claim would then depend on a supervisor's main thread, the held bytes need a bound, and the simulation would no longer be a true picture of the wire |
| The same, but the lane asks one sender, and another if that is silent | The same | Not built. It needs a timer in every lane, and still holds votes for a round trip |
| Send the difference from the last version | Not counted | Not built. The receiver may have skipped that version, so it would have to keep old ones |
| **Compress it, and do not send it to a lane that has sent it** | 17 to 32 MB | Chosen |

A roster is mostly the same 30 runs again, and bitmaps with one bit set. zstd at level 6 takes one at rest from 21,170 bytes to 2,561, and the first from 167,112 to 4,498. Both are measured, on rosters with random ids.
The version goes in front of the frame, so a copy that is no news is not unpacked. A lane that has sent a version has it, so nobody sends it back. That spares up to half of the copies, and nearly all of those from voters to owners.

Nothing waits that did not wait before, and the order of messages is the same. A node of 0.5.0 lacks the capability bit, and is sent the plain form.

## What stands in the way

The copies still grow with the square of the gateways: about 200 to 400 MB a version among 102, against 4 GB. Beyond that, holding messages is the way. No whole mesh's bytes were counted with this change.

## Even shares of the ranges

Rendezvous hashing alone gave the fullest of ten gateways 32 to 41 of the 256 ranges, in ten sets of names, against a mean of 25.6. Its disk and its voter's CPU set the size of all ten machines.

| Option | Outcome |
| --- | --- |
| More ranges | Every store and roster has 256 |
| The leader moves a voter's surplus, and records where it went | It needs a new field that an old leader would drop, and `seawall check` could not work out a node's share from the file |
| Bound the load among the nodes that are up | A failure would move ranges between the survivors too, just when copying hurts most |
| **Bound the load among the nodes of the file** | Chosen. A failure still moves only that node's ranges |

The draws are taken in order, and a range takes the first node that has less than 1.1 times the mean. In those ten sets the fullest then had 28, and 7 to 15 ranges had moved. With two gateways none moved, and with three at most 10.

It has two costs. The first leader of this release moves those ranges, in the ordinary way, and a leader of 0.5.0 that follows it in a rolling upgrade moves them back. And adding or deleting a gateway may move a few ranges between the others.
While a gateway is down, its ranges fall to the others by chance, as before.
