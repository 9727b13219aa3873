# Where the first release stood

Before changing the product for real customers, we measured commit `ea4fce2` with the instruments that later work is judged by.
The lab and the benchmark were those of `e9447ea` and `d05129b`, and ran the old program through `--program`.

## Scenarios

`seawall-lab run scenarios/NAME.toml --program OLD`, seed 1, at 1:1000 with 60 sites, each once on an 8-core AMD EPYC virtual machine of its own.
All were valid, and **all broke promises 1 and 4**: in each, 8 to 34 strangers got another client's stored answer, 16 to 26 answers
leaked an address, and 23 to 36 innocent ones were changed. The old lab had passed this program on the same seed.

| Scenario | On time | New connections | Bots' share | What else broke |
| --- | --- | --- | --- | --- |
| `mission` | 98.9% | 95.1% | | |
| `slow-app` | 83.9% | 25.3% | | 294 declined answers stored, 98 late and 10 needless refusals |
| `merchants` | 68.7% | 6.2% | 37.1% | 723 late refusals; the cap unused in 22 spans |
| `upkeep` | 86.5% | 82.5% | | 245 needless and 197 late refusals, 68 long waits, 2 hangs |
| `over-cap` | 80.6% | 29.7% | | 436 half-accepts that hung, 336 late refusals, 136 long waits |
| `bots`: `requests` | 99.8% | 97.7% | 1.3% | |
| `slow` | 99.9% | 98.5% | 0 | |
| `handshakes` | 99.9% | 98.4% | 0 | |
| `one-shot` | 99.8% | 96.9% | 2.8% | |
| `idle` | 97.3% | 72.2% | 0 | 535 long waits, 9 half-accepts |
| `hoard` | 94.1% | 40.4% | 1.9% | 2,177 half-accepts, 179 ignored SYNs, 4 clean clients banned |
| `sleeper` | 61.9% | 12.0% | 39.8% | 510 late refusals |

The half-accepts appeared only once the lab scaled the flow table with the load. `handshakes` does no harm here, because
at 1:1000 the gateways' CPU is not scaled.

## The benchmark

`bench-gateway --only mission --program OLD`, three runs on an idle 32-core AMD EPYC virtual machine, with 4 cores for the server.
Each contender is taken at the most that it carried; steps are 26% apart.

| | Requests/s | µs a request at the origins | µs at the sites |
| --- | --- | --- | --- |
| nginx alone | 31,100 to 32,000 | 123, 125, 128 | |
| HAProxy alone | 16,000 to 19,900 | 246, 241, 199 | |
| nginx behind wireguard-go | 16,000 | 206, 204, 209 | 386 to 406 |
| `ea4fce2` | 10,100 to 12,400 | 317, 304, 238 | 226 to 282 |
| Times nginx alone | | 2.58, 2.44, 1.86 | |

One step further, Seawall answered 11,100, 5,500 and 1,200 a second: it collapses.

We expected 3.3 times nginx. The gap is smaller because nginx pays for the new connections too, and because our cost depends so much on
the step: it was 445 to 466 µs at 6,350 a second. So the ratio at the last step carried jumps by a quarter when one more step holds. Comparing
at one fixed rate would be steadier, but would charge the faster program for its idle turns.

The old benchmark flattered us. Its "twice wireguard-go and HAProxy" holds for 256 hot connections without keys. In the mission's
shape nginx is the better peer, and behind wireguard-go it carries half as much again as we do. Sixty sites also cost far more than two, on both
sides: each wakes for a packet or two.

## Separate machines

Twelve 8-core machines, joined by a tunnel that runs on their cores. One run each, with
`seawall-lab node scenarios/quiet.toml --place clients+sites=4,gateways=6,applications+controllers=2 --set clients.timeout_s=10 --set duration_s=60`,
and no leaks, look-alikes or borrowed keys. All were valid.

| `--scale` | Requests/s | Connections | On time | Seawall's CPU, µs: gateways, sites | The lab's, µs | Short of CPU | Promise 3 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 15 | 20,000 | 267,000 | 99.97% | 709, 457 | 360 | neither | kept |
| 12 | **25,000** | 333,000 | 99.97% | 625, 396 | 329 | two gateways' main threads | 561 violations, while connecting and in the closing round |
| 10 | 30,000 | 400,000 | 94.04% | 627, 321 | 350 | five gateways' main threads | 44,789 violations |

So the highest rate that is valid and 99% on time is 25,000 a second, and the limit is Seawall and not the lab: every machine had over 2 cores
idle, while a gateway's one main thread was full at about 5,000 requests a second. We had guessed 15,000 a gateway from the benchmark with one or two sites.

## Old against new, after the repairs

`ea4fce2` and `0797e25` in turn, three times each on 32 cores, under one `bench-gateway --seconds 1`. Hiding every body, the new admission and the new ledger lie between them.

| | `ea4fce2` | `0797e25` |
| --- | --- | --- |
| Small hot requests a core | 11,993, 11,444, 12,235 | 11,065, 11,492, 12,282 |
| Large ones | 2,438, 2,001, 2,320 | 2,273, 2,522, 2,134 |
| The mission's shape: answered of 10,000 a second | 9,354, 6,397, 5,670 | 2,104, 10,361, 4,136 |

The hot path is unchanged within the noise. The last row was a mistake of method: to save time the ladder began at 10,000, which both had carried or nearly so
when climbed to, and neither survived as a first step. It shows only that both collapse, the new code further in two runs of three.
