# Open bugs without a test, and limits that are no bugs

The README lists the open bugs that have a test. Model testers and the developers found the rest, mostly by reading. Each is owed a test.

## Without a test

| Part | Bug |
| --- | --- |
| Store | Relayed writes, but for rules, are refused at a round trip over 1.5 s. A site that has not heard the new store's leader for 10 s may obey a replaced one. One panic of etcd is unexplained. Damage that removes keys with their checksums, or that came before the upgrade, is not seen. A relayed rule write that was never repeated may run late. Silent sites on lossy links cannot be told from full links |
| Refusals | Bursts of hundreds of TLS handshakes at a busy worker are partly refused. After a crash, a handler that never ends keeps up to four permits. A few stray refusals were never traced. The door takes 5 s to reopen after an overload, whatever the load. Starved machines can be taken for dead |
| Memory | Decoders of streams that begin together, small bodies and data out of order are not shared out by source. A controller grew by 1 KB a write in a soak of 36 minutes, and was not seen to level off |
| Hiding and security | [See why](what-hiding-and-filtering-cannot-do.md) host names pass, forged SYNs can lock out a /24, and more. Another program's unbound UDP socket at a site can be reached from ports 53 and 123 |
| Connections | A lost connection still hangs if its client only waits, or a flood hides it. [Uploads of 30 KB on full links](survival-before-the-reset.md) time out |
| Sites | A command from a leader whose clock was far ahead outranks later ones after a store is lost. Some cards hide headers from the filter. Load is not reported in a handover, nor split between two route servers that both have the prefixes |

[The judges](what-the-judges-allow.md) still allow things that the promises do not. [The work that was set aside](unreleased-work.md) names a few more bugs.

## No bugs

| Limit | Why |
| --- | --- |
| `force-change`, `retire --force`, `force-keys`, `--force-store`, `rules override` and `count_only` give up a promise | An operator asked for it by name |
| A retry without a key, or after the retention, runs again | Nothing tells it from a new request |
| A voter that was down keeps its keys past the retention | A wall clock that jumps would forget them early, and that charges twice |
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
