# A controller returned with its old profile

**Found by** a model tester. As in [the site that is newer than the snapshot](site-newer-than-the-snapshot.md), but `/etc` went back too. Eight of eight payments ran again.

**Cause.** The leader did without an absent gateway once every site had been heard. Its profile lacked the one site that knew.

**Fix.** The sites' word [no longer excuses an absent gateway](../../decisions/ledger/waiting-after-a-reboot.md).

**Cost.** Keys are refused after the only controller reboots while one of two gateways is down, though every site is up. That case of `only_the_controller_reboots` passed, and is now expected to fail.

**Tests.** `newer_than_the_snapshot_is_deleted[profile_too-never]`, `APowerCutStopsKeysOnlyWhileAGatewayIsAway`.
