# Open bugs without a test, and limits that are no bugs

The README lists the open bugs that have a test. Model testers and the developers found the rest, mostly by reading. Each is owed a test.

## Without a test

| Part | Bug |
| --- | --- |
| Resolving | An export with only lost keys, or made just before the loss, hides its age or a missing origin |
| Keys | A mesh whose sites are new too starts with no keys. `init` passes a reused port that the gateways then refuse |
| Ledger | Answers that one of several voters has lost to damage are not refilled. Damage at most stores of 0.1.0 during their import loses keys. A state directory that 0.2.0 wrote in another mesh stops the ledger |
| Store | Orders and the ledger's roster carry no term. Undo of a write of 0.2.0 misses a later removal. One panic of etcd is unexplained. Reports of silent sites on lossy links were never rerun |
| Refusals | A gateway collapses past its peak, and refuses late when short of CPU. Bursts are partly refused |
| Memory | Held answers, decoders and socket buffers are not shared out by source. No soak has been run on the present ledger |
| Hiding and security | [See why](what-hiding-and-filtering-cannot-do.md) host names pass, forged SYNs can lock out a /24, and more |
| Connections | Under extreme loss fewer than 95% survive a move. A gateway that loses more than `filter.flows` connections quickly leaves some unreset. Open connections at a withdrawn site pass by old rules |
| Sites | Some cards hide headers from the filter. Two route servers on one interface count as one. Pins, drains and failures can pass the flap limit |
| Commands | With only a wildcard certificate, 400, 403 and 421 count as healthy |

[The fixes that wait](fixes-that-wait.md) name more, and [the judges](what-the-judges-allow.md) are too gentle. [The work that was set aside](unreleased-work.md) names a few more.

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
