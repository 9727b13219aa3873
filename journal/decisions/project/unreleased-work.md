# Work that was set aside

**Superseded:** that work [has been merged](merging-the-two-lines.md).

Commit 69bbb6f holds gateway shards, passthrough, several machines a site and Flowspec, squashed into one commit. CI had refused that work for
[a flaky test](../../bugs/lab/stopped-test-server-loses-its-port.md). It is features and speed, so the next commit returns the tree to 68f4c9e, and it does not ship.

Its notes name these bugs and plain fixes that may concern the released code.

| Named there | Here |
| --- | --- |
| nginx saw 121 to 126 at a cap of 120, with reading still inferred | Fixed: a permit waits for proof |
| Closed flows fill the table behind a full link | [Fixed](../../bugs/admission/one-source-takes-all-flows.md), by the same idea |
| A frozen worker's clients and guests wait | Fixed: it is replaced |
| The prober's average overflows | Gone with the inference |
| Places in flight are counted by a service's position in the file | Fixed |
| A draining origin is sent too few guests; newcomers get 503 after the handshake | Lessened: [guests](../../bugs/proxy/draining-origin-takes-no-guests.md), [newcomers](../../bugs/admission/newcomers-refused-after-the-handshake.md) |
| A draining gateway that has lent its share still gets guests | Fixed |
| One late tick halves handshakes | Not ported, and not yet shown here |
| 89 to 94% survive under extreme loss | Open. Its single deadline gave up survival for the 5 s reset, which is the wrong way round for the brief |
| A repeat was told "running" after its owner had told one voter and died | Not ported. By reading it cannot arise, now that owners tell every voter |
| A repeat whose answer has expired waits 750 ms | Not ported: only a wait |
| The SYN's hash leaves a /24 only 2^32 values; cores that share a meter lose charges | The hash is [fixed](../../bugs/filter/syn-hashes-collide.md). Charges are lost only while a meter is under half of its burst, where nothing is dropped anyway |
| sFlow's unknown counters and many-port agents are misread | Already mended in 68f4c9e, with tests |
| Three errors in the lab's checks of waits and hangs | Not ported. Each loosens a judge, so each needs a second reader |
| Rule writes waited 24 s on full cores; throughput collapses past the peak | Open, without a test |
