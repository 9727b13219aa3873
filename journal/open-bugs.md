# Open bugs without a test, and limits that are no bugs

The README lists the open bugs that have a test. Model testers and the developers found the rest, mostly by reading. Each is owed a test.

## Without a test

| Part | Bug |
| --- | --- |
| Resolving | A copied export hides its age. A key that is cut to under 16 characters, or respelled as hex or with `&amp;`, leaves no trace in an export and can be freed. A missing origin is noticed only from 20 known keys on |
| Keys | A wholly new set of nodes starts with no keys. A repeat's 409 or 5xx that is too large to store still marks its key done. `init` passes a new service on a port that another has just left, and the gateways then refuse the reload |
| Order | A client's kernel acknowledges a refusal that the client never reads, and its next pipelined request runs |
| Ledger | Answers that one of several voters has lost to damage are not refilled. Damage at most stores of 0.1.0 during their import loses keys. A state directory that 0.2.0 wrote in another mesh, under the same name, stops the ledger |
| Store | Five controllers 140 ms apart, with 900,000 rules, resume in 21 to 23 s against the promised 20; 0.2.0 took 7 to 9. An etcd that hangs while it joins holds up the others. models/resume.pml searches two writes where it searched three, and keeps disk faults apart from changes of members. A backup of over 60 MiB probably fails through a controller that does not lead. Between `rules restore` and `steering import` an export is empty. Orders and the ledger's roster carry no term. Nothing clears etcd's quota alarm. Reports of silent sites on lossy links were never rerun |
| Cap | A host that reboots beside one frozen server can exceed it. Long-polls by POST at a silent application can hold every permit. Waitress under another name hangs a worker's first requests without a body |
| Refusals | A gateway collapses past its peak, and refuses late when short of CPU. A refused detour gets no second try. Bursts are partly refused. Some waits pass 2 s. Admission's tests are looser than in 0.1.0 |
| Memory | Held answers, decoders and socket buffers are not shared out by source. No soak has been run on the present ledger |
| Hiding | Host names, archives and some IPv6 spellings pass. A small body that is masked does not fit a later range. A detoured answer is searched only by its host. A site that loses its route to the backhaul, with the interface up, sends by its default route |
| Security | A replayed first handshake packet draws an answer. Forged SYNs can lock out a /24. No rule applies to a site's own ports. Mesh certificates never expire, and sFlow is not authenticated. A detour's host does not verify the client's certificate again |
| Drains | One slow client can hold the last stage for 11 minutes. A gateway that the others have already dropped takes about 80 s longer to stop than in 0.2.0 |
| Connections | An open one outlives the expiry of its authority until the next reload. Under extreme loss fewer than 95% survive a move, and some hang or are reset late. A download without SACK is reset if a retransmission queues for 4 s. A gateway that loses more than `filter.flows` connections quickly leaves some unreset |
| Sites | A start with a wrong interface that exists is not refused. Clean load that grows by a tenth during an overload keeps the posture away, which 0.2.0 restored. Some cards hide headers from the filter. Two route servers on one interface count as one. Pins, drains and failures can pass the flap limit. While no transit is sure, any drain passes unforced |
| Commands | A spreadsheet's `#` error in an AS file is read as a comment. With only a wildcard certificate, 400, 403 and 421 count as healthy |

[The work that was set aside](unreleased-work.md) names a few more.

## A better way to learn about `Expect`

Three open bugs come from learning on clients' requests how a server bears the field: the 417 that runs twice, `fetch()`, and waitress. The next thing
to try is a harmless request from the health check, with and without the field. Only a server that says 100 and then answers the same would get it.
No request would ever be sent again, and `Expectation` would go. It costs requests that the application did not ask for, which count against its cap.

## No bugs

| Limit | Why |
| --- | --- |
| `force-change`, `retire --force`, `force-keys`, `--force-store`, `rules override` and `count_only` give up a promise | An operator asked for it by name |
| A retry without a key, or after the retention, runs again | Nothing tells it from a new request |
| A request that was sent when its gateway died stays lost until it is resolved | Only the application knows whether it ran |
| A request that crosses an idle close gets no answer | HTTP/1.1 has no way to close without that race |
| `key_held` during a partition | The other side cannot tell a sent claim from an unsent one |
| A repeat under another token gets 409 | The stored answer may be another user's |
| A dead gateway's share of the cap stays unused | It may be only frozen |
| A dead gateway's connections are reset | Their TCP and TLS state died with it |
| A plain list that is cut between entries looks whole | The format has no end mark |
| Changes since the backup are lost with most controllers' disks | No copy is left |
| Without the controllers and half of the gateways, sites withdraw | They could not keep the promise on rules |
| Masking confirms a guessed address | Any change that depends on the secret does |
| Webhooks and old DNS records show origins | They do not pass through the mesh |
| Bots that behave like clients are served | Only the application knows its accounts |
| One network larger than any site hurts its neighbours | BGP cannot split a network |
