# A gateway that had been away vouched for an old disk

**Found by** a model, while fixing [the same for a forced store](absent-gateway-vouches-for-a-forced-store.md). A restarted site went back a version, and the next backup overwrote the good one.

**Cause.** With half of the gateways away, a version is acknowledged once every site has it. But sites forgot their version when they restarted, so those gateways alone could clear the store.

**Fix.** A site notes its version on disk, as a gateway does. While a gateway is missing, the store is trusted only once a site has been heard, and none that was heard remembers more. If most do, the rules go on hold.
What a site remembers never counts in the store's favour, since it may have been away too.

**Cost.** A site writes one small file, at most once a second. After a power cut that leaves a gateway and every site down, changes and backups wait for a site.

**Open.** The first site to return may have lost its disk as well. No node that is up then knows of the version, so this looks just like a power cut that took one gateway for good. Waiting for every gateway would keep that mesh dark.
The nodes that are up hold the same bytes in both cases, so no check can serve in one and wait in the other. The site therefore starts on the old version, and the loss is noticed when the gateway returns.
Backups [do wait](backup-before-the-witness-returns.md), so the rule is no longer lost.

**Test.** `test_an_old_disk_gives_no_backup_on_the_word_of_a_gateway_that_was_away` in `tests/faults/test_rule_holds.py`. Its case `only_an_absent_gateway_knows` is expected to fail.
