# Acknowledged payments ended as lost when a lone gateway's supervisor died

**Found by** a model tester. The shards finished 15 payments, and all clients got 200. Every retry got 409 `key_outcome_lost`.

**Cause.** The only voter died with the supervisor. Its successor waited for the port that the shards held, and they waited for that voter until they were killed.

**Fix.** Once its supervisor has gone, a shard writes its unstored updates to the runtime folder, and each later one before the client hears of it. The next run delivers
them, and deletes the file when a voter has them. A file that is older than the retention is dropped, since its keys may have been used again.

**Cost.** A new file, `ledger-updates-RUN`, which a reboot loses. The gateway is still away for the shards' 10 s.

**Test.** `test_acknowledged_payments_keep_their_responses_when_a_lone_supervisor_is_killed`.
