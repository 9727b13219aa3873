# Only an operator founds a store

## The problem

Controllers whose disks were all blank founded a store. A new mesh looks like that, but so does a wiped one, and so does a new controller that was
listed in place of the old. Three failures were open:

- With every disk lost, a new ledger began, and each retry was charged again.
- An empty store confirmed a command, and gave way when the real one returned.
- A site could not keep the highest term that it had heard, since that might be an empty store's. So it obeyed a store that had been replaced.

[Strays](bug-stray-founding-empties-the-store.md), former marks, [first marks](bug-wiped-gateway-adopts-an-empty-store.md) and
[adoption](bug-command-lost-with-an-empty-store.md) each mended one history, by guessing afterwards whether a founding had been meant.
Now every founding is meant, so the later one always wins, and all four are deleted.

## Where the evidence lives

When every node's disk is gone, only the operator's files are left. A provisioning script will run the command again, so the command itself must tell the first time from the second.

| Option | Outcome |
| --- | --- |
| A flag on the controller, or a key in `mesh.toml` | Not built. It stays in the unit or the file, and founds again after a wipe |
| A mark in each node's profile | Not built. A machine that is built anew gets its profile anew |
| A mark "founded" in the operator's folder | Not built. Its absence would be the proof, and it is absent from every earlier release's folder, from a copied user profile, and from an early backup |
| A permit that `init` writes with a new authority, and `found` deletes | Chosen. Whatever is missing, the answer is to refuse |

The guide says to keep the folder safe right after `init`, so a backup will often hold the permit. The file therefore names its own inode and time
of creation. The price is that a first founding from a copy needs force, and then `ledger force-change`.

The permit is used up once all controllers are seen to be blank, and before the order is sent. Used up afterwards, a crash would leave a founded mesh with a
permit. Used up at once, every slow controller would call for force. The controller keeps the order until the store serves, so a ballot that is cut short is tried again.

## Keys after a second founding

The plan was to refuse keys for a retention after every forced founding. But the usual cause is the loss of a lone controller's disk, where the gateways have the whole
ledger, and its roster shows any vote that they have lost. An hour without payments would buy nothing there, and would teach operators to force the ledger. So keys are refused
when no node has a roster. A store from `--force-store`, or from a disk of another authority, counts the same.

## What a site keeps

The term alone would not do: a replaced store that resumes later takes a higher one from the clock. Orders now name their founding, and a site keeps the latest pair
of founding and term on its disk. If a forced store is thrown away after a site has heard it, that site says so in `status`, and forcing the remaining store mends it.

## Left

- A snapshot of the operator's file system from before the founding brings the permit back, and `init` into an empty folder makes a new one. The snapshot matters only if every node's disk is lost too. After a new `init`, the controllers' disks are enough, since the gateways take their own for another mesh's (`lost_its_profiles_too`).
- Nodes that all come back from snapshots need no founding, and nothing shows that they are old. Gateways on snapshots, with all other disks blank, are [refused](bug-blank-keepers-vouch-for-a-snapshot.md).
- A lone controller that has lost its disk now leads nothing until the operator acts. Running sites and gateways go on serving.

**Tests.** tests/faults/test_founding.py, `restarted_alone`, `sites_are_new_too`, `SiteEndTest.KeepsItsPlanAgainstAReplacedStore...` and `ObeysTheLaterFounding...`.
`models/resume.pml` starts from a founded store, and needed no change.

## Mistakes that tests caught

- The order was dropped on hearing of any later epoch, so a gateway's old mark cancelled a forced founding.
- A site that had refused one order of a replaced store said so for ever.
- The lost ledger was named by the founding's time, which is zero for a disk of another authority. The ledger took zero for its own, and ran a key again.
