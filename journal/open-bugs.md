# Open bugs without a test, and limits that are no bugs

[Known issues](../docs/known-issues.md) lists the main open bugs, and names a test where there is one. Model testers and the developers found the rest, mostly by reading. Each is owed a test.

## Without a test

| Part | Bug |
| --- | --- |
| Keys | A retry runs again if every disk is lost and the operator [founds the mesh as a new one](decisions/ledger/founding.md) from an early snapshot of their own files |
| Keys | A retry runs again if containers or virtual machines that make a majority are restored together, if a lone gateway is restored with every node that knew of its later keys, or if an upgrade from before 0.3.0 both replaces `ledger.key` and adds another mesh's disk |
| Keys | A client that has paid behind a declining redirect, and starts again, [gets 422](bugs/ledger/chain-advises-a-new-key.md) if a fault lost that redirect's trace alone |
| Keys | A claim that was already sent when the links failed can get `key_held` without a majority's word. A lost key's name is lost if a voter's disk fills while it is down |
| Keys | For a key of 0.4.0 without its note, `resolve-all` searches for redirects for 3 s, or through 100,000, at upgraded voters. If it misses one, a retry runs one retention after the loss. A site that 0.4.0's `init` deleted is not awaited |
| Keys | A client that paid behind a redirect can get 422 if the redirect was replayed just as it expired, or if an operator supplied its response and [the hosts then moved](bugs/ledger/redirect-outlives-its-use.md). In a partition, an answered key can read `key_outcome_lost` until it heals |
| Keys | A detoured request with a long body can [meet its own claim](bugs/ledger/detour-meets-its-own-claim.md), and get `key_running` |
| Rules | An old store can overwrite a backup or export if no node that reports has the last change. A sound one refuses them until `rules resume` in two cases that the known issues name |
| Refusals | A gateway that loses long packets to the other gateways keeps taking clients, who wait over 5 s. With the controllers cut from the gateways, status says that new clients find no room while all pay |
| Restarts | A shard parses a changed CA file on its loop. A profile that is damaged while a restart waits still ends the successor |
| Rules | Every withheld response writes a warning, without a limit. A rule may name a service that does not exist |
| Applications | If all of a service's servers are replaced at once, a broken one can get requests until its first check ends. A Connect stream's error counts as a success |
| Applications | If servers of different kinds answer at one address at once, [the trial](decisions/proxy/trial-of-unread-bodies.md) may see only the sound one. A payment behind an unread body can then get the other's error |
| Hiding and security | `nft flush ruleset` on a site removes the table that keeps the mesh's addresses off its uplinks. A running daemon puts it back in about 0.2 s |
| Hiding and security | An archive that changes, and keeps its size and strong validator, can escape the search of a far range. A client can keep eight reads of up to 1 GiB going at each worker by asking for far ranges |
| Rules | With `--column 1-2` and no heading, a netmask under 8 bits is read as a range's end |
| Hiding and security | A protocol buffer without a type is shortened if its first string begins as a page does. A page's links are zeroed if its first read has only blanks |
| Store | One panic of etcd is unexplained, and has not come again |
| Refusals | A few stray refusals were never traced. Starved machines can be taken for dead. On full cores, [resets came late](bugs/admission/recovery-on-full-cores.md) after an outage |
| Hiding and security | [See why](decisions/hiding/what-hiding-and-filtering-cannot-do.md) host names pass, and more |
| Refusals | A merchant that cannot open more connections can be banned when the mesh is full. A bot with 100 streams is not banned, and if it first has a new mesh to itself, a newcomer is only 38 to 51% on time |
| Sites | A lasting shortage of CPU counts as an attack, and turns on upstream policers |
| Sites | [Some cards](decisions/site/what-a-site-cannot-know.md) hide headers from the filter. A test needs such a card |

[The judges](decisions/lab/what-the-judges-allow.md) still allow things that the promises do not. [The work that was set aside](decisions/project/unreleased-work.md) names a few more bugs.

## No bugs

| Limit | Why |
| --- | --- |
| `force-change`, `retire --force`, `force-keys`, `--force-store`, `rules override` and `count_only` give up a promise | An operator asked for it by name |
| A retry without a key, or after the retention, runs again | Nothing tells it from a new request |
| A voter that was down keeps its keys past the retention | A wall clock that jumps would forget them early, and that charges twice |
| A request that was sent when its gateway died stays lost until it is resolved | Only the application knows whether it ran |
| A request that crosses an idle close gets no answer | HTTP/1.1 has no way to close without that race |
| In an upgrade, a retired origin's gateway gets no clients until a voting one is upgraded | It has nothing to try its `ledger.key` on, and a wrong one runs every key again |
| `key_held` during a partition | The other side cannot tell a sent claim from an unsent one |
| A repeat under another token gets 409 | The stored answer may be another user's |
| Anonymous clients at one address can read each other's answers | Their requests are equal in all that a gateway or an application can see |
| Certificates with one subject and no SPIFFE ID share their keys, as do those with no subject and a name in common. Neither reads the other's answer | Their other names may change at a renewal, and a retry would then run twice |
| A dead gateway's connections are reset | Their TCP and TLS state died with it |
| A plain list that is cut between entries looks whole | The format has no end mark |
| Damage to the store from before the upgrade is not seen | 0.2.0 kept nothing to compare it with |
| A command that got no answer may still run | [Its controller may freeze](bugs/operation/frozen-controller-runs-a-call-late.md) just after its last look at the caller |
| Changes since the backup are lost with most controllers' disks | No copy is left |
| Without the controllers and half of the gateways, sites withdraw | They could not keep the promise on rules |
| Masking confirms a guessed address | Any change that depends on the secret does |
| Webhooks and old DNS records show origins | They do not pass through the mesh |
| Bots that behave like clients are served | Only the application knows its accounts |
| One network larger than any site hurts its neighbours | BGP cannot split a network |

## Seen once, and not traced

| Where | What |
| --- | --- |
| The mission with 40% on IPv6, seed 613 | 97.0% on time, with a p99.9 wait of 69 s. A second run gave 98.3% and 10 s |
| The mission on seed 8202 | One hung connection in 1,219. It did not come again |
| `over-cap` with HTTP/2, on full cores | 30 conflicts on unused keys, in a run that was invalid |
| [Full size, on seed 3110](measurements/where-the-time-goes.md#the-promises) | Two requests ran behind one that never did, and 258,879 seemed out of order by the lab's clocks. Gateways sent probes before any flood |
| Recorded loads with faults and distance, 178,672 requests | Two HTTP/2 connections hung |
| `scenarios/failures` | Only 91 to 94% of the cap was used under excess demand |
| `scenarios/http2.toml` | One HTTP/1.1 request waited 2.02 s during a gateway's hand-over, where promise 3 allows 2 |
| `bench-gateway --only origin --gateways 10 --gateway-cores 21` | No request was answered in six runs. The benchmark may not wait long enough for 30 voters |
| A machine's drain 3 s after a site's, with the whole mesh on one busy core | It was accepted, and left the site 160% full, although the forecast now counts that load |
| A recorded load with faults, on a machine with a load of 300 | `key_held`, `out_of_turn` and resets around a hand-over of 24 s |
| 12,482 real files through the hiding | Two harmless programs got 502 |
| `many_small_sources_cannot_take_every_socket`, on full cores | One payment of ten was reset. It did not come again in 40 runs |
| A recorded load with faults, 278,000 requests | One late refusal, and 320 resets just after a restart of the whole mesh |
