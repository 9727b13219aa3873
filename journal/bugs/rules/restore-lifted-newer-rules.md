# A restore silently lifted rules that every site enforced

**Found by** a model tester. A block was added after the last backup, and the controller's disk was lost. `rules restore` lifted the block without a word, although the gateway held a copy.

**Fix.** In a hold, the leader fetches the rules of a gateway that has the newest version that any node has had. Those that the backup lacks go into the list `recovered`, and the command says so.
The gateways' log has no lists or lifetimes, and keeping everything would make automatic bans permanent. So it now marks the rules that expire or follow `mesh.toml`, and those are left out.

Sending gateways the whole stored log would recover lists and lifetimes too. It would double what they get and hold, and was not built.

A second model tester broke the first fix twice. The backup's `allow` outranked the `drop` that had replaced it, and a new partner came back as a plain `allow`.
A rule of the backup that outranks the served one is now left out, and the gateway sends its partners too.

**Cost.** A rule that becomes permanent, or stops being so, is sent to the sites again. A log from 0.5.0 has no marks, which is one more reason to upgrade the controllers first.

**Left.** Newer rules that expire are lifted, as are all newer ones if every gateway has restarted; the command says both. Rules that were removed since the backup return.

**Tests.** `newer_than_the_backup`, `ARestoreWithTheServedRulesServesTheLastingOnesAgain`.
