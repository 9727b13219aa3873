# An acknowledged write that no gateway witnessed could be lost

**Found by** the developers, who [took it for inherent](../../decisions/store/witnesses-of-the-store.md). With most gateways and one controller down, two controllers acknowledged a rule.
All stopped, one of the two returned with an old disk beside the third, and the site announced without the rule.

**Cause.** Without witnesses a write counted on etcd's quorum alone. The old disk, the laggard and the gateways then looked exactly as after a power cut before the write.
From that state the store must resume, so the write must not count.

**Fix.** Without half of the gateways, a write counts once every majority has two copies: all of three controllers, or four of five. Beacons carry each member's committed index.
A write that could not count is kept out of etcd, since the next leader would act on it, and a new leader sends no unreleased version until a write of its own has counted.

Terms are exempt. Leases need a leader, and a lost term does no harm, as a new epoch outranks it. That was the objection to waiting: it would have withdrawn every site.
Holding back only the acknowledgement was considered. Sites enforce a version before that, so one could still have gone back.

**Tests.** `test_an_acknowledged_write_outlives_an_old_disk_while_the_gateways_were_down`, which no longer requires two controllers to take writes,
`test_without_most_gateways_and_the_leader_leases_go_on_and_writes_wait_for_one_of_them`, `WitnessesTest`, `ANewLeaderSendsNoVersionThatMayYetBeLost` and `models/resume.pml`.

**Cost.** With most gateways *and* a controller down, rules, steering and the ledger's roster stand still, until one kind returns or leaves `mesh.toml`. If a version was in flight
at that moment, a restarted site waits too. With only the gateways down, a write waits for the next beacons, which are 0.1 s apart.

**Left.** A new leader acts on a ledger's roster that was in flight at that moment. And etcd shows an index as committed just before its own disk has it.
