# A controller reboots while a site is down

**Found by** a model tester of [the check for old rosters](old-roster-passes-unnoticed.md), with two origins.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A gateway woke from a pause, and all keys got 503. | Any disk in its first run counted as blank. | A disk is blank until it is complete for some term. |
| A blank gateway counted as a witness once it restarted. | The same. | The same. |
| The awaited site was deleted from `mesh.toml`, and paid keys ran again. | Only the file's sites were awaited. | The roster names the sites of its last check. |
| Status said that too many disks had lost keys, though one had them all. | A doubt was reported as a loss. | It says that the store may be an old copy, and names the site. |

**Cost.** Deleting a site makes one more roster. A gateway whose log has forgotten its progress now counts as blank too.

A site that was [added after the snapshot](site-newer-than-the-snapshot.md) and deleted after the restore is in neither list.

## The refusal that stays

Keys get 503 if the only controller reboots while a site is down and one of two gateways is down or blank. Two histories end in that state:

1. Gateway A and site 1 fail. Gateway B and site 2 lose touch with the controller, which reboots.
2. A fails, and the controller's disk is copied block by block. B and site 2 are cut off. A returns, is seated with the controller, and charges K through site 1. Those three fail, and the controller returns on the copy.

B never stops in either, and all nodes that are up hold the same bytes. Serving K in the first charges it twice in the second, so both are refused.
The wait ends when the site returns, or the gateway with its disk, or with `ledger force-change`. Force loses no key if the controller's disk was not restored.

A larger mesh also waits after a power cut, while a gateway and a site both stay down. Its rebooted gateways may be on copies too.

**Tests.** `tests/faults/test_keys_beside_absent_sites.py`. The first history is expected to fail there. `never_stopped` plays the second, with a pause and a copy of files.
