# During a rename, passthrough connections go to an origin without a server

**Found by** a model tester. One of two origins had no server for a passthrough service. The gateways had reloaded that service's new name, and the site had not.
18 of 40 new connections then failed. None did without the rename, or once the site had reloaded.

**Cause.** A gateway tells the sites which services are closed by their names. `closed_services` adds the old name only from `former_name`,
which `seawall init` refuses with `protocol = "tcp"`. The site therefore takes the service for open there, and passthrough has no detours.

**Fix.** It also adds the last name that `init` recorded, as [open connections do](../proxy/rename-resets-passthrough-links.md), unless another service has that name now. A site that reloads before the gateways still knows only the new name.

**Cost.** Eight bytes in a beacon.

**Test.** `tests/faults/test_links_during_renames.py`.
