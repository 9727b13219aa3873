# A site that is newer than the controller's snapshot was not awaited

**Found by** a developer, reading [the wait for deleted sites](rebooted-controller-beside-an-absent-site.md).

**How it showed.** A site was added after the snapshot, and carried payments. It failed with the controller and the only gateway that had the keys. The restored ledger waited until the site was deleted from `mesh.toml`, and the retries then ran again.

**Cause.** Neither the old roster nor the new file named the site.

**Fix.** `seawall init` names each deleted site in `revoked.txt`, and the roster records the deletions that it has been checked for. After the controllers restart, any other deleted site is awaited.
A list in the store would have missed a site that is deleted before the controller starts.

**Cost.** A serial in the roster for each deleted site. After such a restore, keys get 503 until the absent gateway returns, or until `ledger force-change`. A site that 0.4.0's `init` deleted is not named.

## A copy of the blocks

A first fix waited only if [birth times](blank-keepers-vouch-for-a-snapshot.md) showed a controller's files to be a copy. They do not show a copy of the blocks. In both of these histories, gateways A and B and site 2 are down at first:

1. The controller stops, and its disk is copied. Site 1 is added. The controller and A start, and charge K through site 1. Those three fail, and the copy is put back.
2. The controller stops. Site 1 is added to `mesh.toml`, and never starts.

Site 1 is then deleted, and the controller, B and site 2 start. They hold the same bytes in both, so serving K in the second charges it twice in the first.
A wrong refusal is better than a second charge, so both are refused.

**Open: the cost of that.** In the second history, keys get 503 although nothing was lost. That ends when A returns, or with `ledger force-change`. Either way, paid keys are then replayed.

**Tests.** `newer_than_the_snapshot` and `ASiteThatCameAndWentUnseen`. For the cost, `came_and_went`, whose case `none` is expected to fail.
