# A renamed site took over the drain of its name's last bearer

**Found by** a model tester. The operator drained and removed `ams`, and renamed `ams-new` to `ams`. The mesh's last route was withdrawn. A neighbour took over a removed one's pin likewise. 0.4.0 does both too.

**Cause.** The store keeps the commands of names that the config lacks, and a rename only added the renamed site's own to them.

**Fix.** A rename drops what the new name had. A neighbour's name keeps its highest stamp, or the site would refuse the orders and hand the old pin back.

**Cost.** If one edit removes a pinned neighbour and gives its name to another, the pin ends when the leader reloads, before the site does. By the code, a site that reloads that edit before the controllers obeys the old pin until they do.

**Tests.** tests/faults/test_reused_names.py.
