# Only an operator founds a store

## The problem

Controllers whose disks were all blank founded a store. A new mesh looks like that, but so does a wiped one, and so does a new controller that was
listed in place of the old. Three failures were open:

- With every disk lost, a new ledger began, and each retry was charged again.
- An empty store confirmed a command, and gave way when the real one returned.
- A site could not keep the highest term that it had heard, since that might be an empty store's. So it obeyed a store that had been replaced.

[Strays](../../bugs/store/stray-founding-empties-the-store.md), former marks, [first marks](../../bugs/store/wiped-gateway-adopts-an-empty-store.md) and
[adoption](../../bugs/store/command-lost-with-an-empty-store.md) each mended one history, by guessing afterwards whether a founding had been meant.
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

## A mesh that has lost its profiles

The operator loses the folder, runs `init` into a new one, and founds what looks like a new mesh. It has a new `ledger.key`, so no old key can be found.

**If the gateways' disks survive,** they hold keys that this secret does not open. Gateways used to take those for a trial's, and ran every retry again. The two cases look the same, so the choice is which one pays:

| Option | After a lost folder | After a trial on the same disks |
| --- | --- | --- |
| Ignore another ledger's keys | Every retry is charged again | Works at once |
| Compare service names or addresses | Misses a service that was renamed in the rebuild. Keys are stored as digests, so it needs a new record too | A trial mostly has the same names |
| **Refuse until they expire** | Nothing runs twice | 503 for keyed requests, with the reason in `status`, until the operator runs `force-keys` or empties the disks |

The last is built, by deleting the exception from the test that an upgrade already makes.

**If no disk survives,** nothing can help. The files, the disks, the commands and the retry are then byte for byte those of a first installation and its first payment, which must run.
Three ways round that were weighed, and none built:

- Refusing keys for a retention after every founding leaves each new mesh without payments for an hour. Its operator would force it, and so would the script that rebuilds a lost one.
- The service's certificate may be older than the mesh, but so it is for any service that moves behind Seawall.
- Only the application still knows the keys, and no standard lets a proxy ask it.

The same holds when every disk goes back to a snapshot: the mesh's whole state is that of a mesh that was switched off at that moment, and later on again. A clock shows that time has passed, but not that anything ran.
Refusing keys after every full stop would turn each power cut into an hour's outage.

## Left

- A snapshot of the operator's file system from before the founding brings the permit back, and `init` into an empty folder makes a new one. Either matters only if every gateway's disk is lost too; see below.
- Nodes that all come back from snapshots need no founding, and nothing shows that they are old. Gateways on snapshots, with all other disks blank, are [refused](../../bugs/ledger/blank-keepers-vouch-for-a-snapshot.md).
- A lone controller that has lost its disk now leads nothing until the operator acts. Running sites and gateways go on serving.

**Tests.** tests/faults/test_founding.py, `restarted_alone`, `sites_are_new_too`, `SiteEndTest.KeepsItsPlanAgainstAReplacedStore...` and `ObeysTheLaterFounding...`.
`models/resume.pml` starts from a founded store, and needed no change.

## Mistakes that tests caught

- The order was dropped on hearing of any later epoch, so a gateway's old mark cancelled a forced founding.
- A site that had refused one order of a replaced store said so for ever.
- The lost ledger was named by the founding's time, which is zero for a disk of another authority. The ledger took zero for its own, and ran a key again.
