# Edits of `hosts`, or a reload of many, silenced a gateway

**Found by** a model tester. After 31 to 47 edits that each added a name to 500, the site took the gateway for dead and reset its clients, and did so again at each ageing of the key record.
One reload of 64 services with 300 names each did the same.

**Cause.** Each change of the record had `KeyEditions` compare every edition that it had ever had with every entry, and build both sets of hosts anew for each pair. That is edits² × hosts, on the loop that sends heartbeats.
Each ended entry aged in 32 rosters of its own. Reading `mesh.toml` and `HostChoice` were quadratic in the hosts too.

**Fix.**
- A use is parsed once, and uses are compared by digest. An edition that fits the record is compared only with entries that are new.
- An edition's other scopes are worked out when a request first needs them, so an old edition costs almost nothing.
- Entries age together, except for each one's first step, which ends `always_claims` and so must not come early.
- Lists of hosts are compared in one pass, or through a hash set. `init` refuses more than 50,000 names in all.

One run each, on four cores that other tests shared, with a new connection and a keyed request every 20 ms. Every request got its 200.

| | The supervisor's CPU in the reload | Longest wait |
| --- | --- | --- |
| 64 services of 300 names, at one address | 0.25 s | 0.44 s |
| At 64 addresses | 0.26 s | 0.43 s |
| One service of 50,000 | 0.44 s | 0.38 s |
| 64 of 780, at 64 addresses | 0.69 s | 1.2 s |
| 60 edits of 500 names, beside a default service | 0.13 s each, with the time between | 0.42 s |

**Wrong guesses.** With the editions mended, the first two rows still took 0.57 and 1.17 s. The profile showed the config's parser and `describe_neighbours`.

**Not done.** An ended entry could be dropped once a present one names all its hosts. But a request that ends late keeps its use alive by a mark on that entry's digest, and the wider entry would not see the mark.
So the record still grows by one list of hosts for each edit within a retention, and each roster carries it. A reload also still runs on the loop, in time that grows in proportion to the names.

**Tests.** `KeyEditions.FollowAHundredEditsAndStillJudgeTheOldest`, `KeyRegistrar.ManyEndedUsesAgeInFewRostersAndEachStaysItsRetention`, `Clients.ShareAHostJustIfSomeHostLeadsToBoth`,
`Services.MayListOnlySoManyHosts` and `test_a_reload_keeps_connections_when_the_services_have_many_hosts`.
