# Seeing an attack for what it is

The first dashboard said "Calm" and "Refused 0" through a bot attack. It judged by links alone, and its count of refusals was the cap's, which leaves out
flooders. A SYN flood that fitted the links was calm too, since answering a SYN is no drop. Its graphs began when the page was opened.

## Where the figures come from

Every node already sends its totals to every controller once a second. So nothing new crosses the mesh: each controller turns those into rates and
keeps an hour, and the page no longer works out what matters by itself. The same function gives `seawall status` and the page their first line, with no leader needed.

A request is counted in `Exchange`, at its client's gateway, so a detour counts once. That costs a clock read, a hash of the service's name and three
additions; it was not measured apart. The wait ends at the answer's head, or a stream would count as an hour's wait.

## Thresholds, not a learnt baseline

The old alert compared drops with the last hour's. A baseline is lost with its leader, knows nothing at first, and learns a long attack as normal.
Comparing with the clean traffic of the same second needs no state, and holds at any size of mesh. It needs floors for an idle mesh.

A SYN flood is the SYNs that no handshake follows. Under excess, sites reset forged and honest SYNs alike, so the resets are split as the answered SYNs were.
Otherwise a flood would count as millions of refused clients, or refused clients as a flood.

Floods and bots have a tracker each. With one, bots that follow a flood within the quiet period would be folded into its report, and a shorter period would
split a pulsed attack into many.

## What the lab changed

Twelve scenarios ran with 8 sites, four to an 8-core machine, which starved some. Three guesses were wrong.

| First try | What happened | Now |
| --- | --- | --- |
| A floor of 1,000 packets a second for the mesh | The lab's rule probes are about 100 unfinished or blocked SYNs a second at each site. 7 of the 10 runs without a flood got a report of one | Noise grows with the mesh, so the floor has 200 more for each machine |
| Idle connections are those opened, less those that have had a first request. It saw slow bots at once | Honest clients open connections in bulk and use them later. A rush without an attacker, and the start of two other runs, were reported as bots | Only connections that end unused count. Slow bots are seen later |
| The same thresholds whatever the links do | Behind a link that lost most of its packets, the flood that got through was under the floor, and stalled clients were reported as bots. They go on ending for 75 s after the flood | While links are full, a twentieth of the clean packets is a flood. Unused connections are discounted by the worst loss of the last 90 s |

Afterwards, with one run each:

| Scenario | Reports |
| --- | --- |
| `mission`, 60 sites | One mixed flood. The probes' 5,600 packets a second before it were no attack |
| `bots`, 60 sites | A flood and a bot attack. The bots' report starts 12 s after the flood's, since they gather at 10 connections a second, and count only once they are refused |
| `full-link` | One flood, and no bots |
| `pulses` | One flood in five bursts |
| `over-cap` without its attack; `origin-lost` | None |
| Bots alone that send requests, only shake hands, trickle, or idle | One bot attack each. The idle ones were close to the threshold, and their report has four bursts |

The `merchants` scenario shows the weak spot. Bots that were not yet known as such counted as up to 430 refused clients' requests a second. Counting every heavy source
as a bot would cure that, and hide a refused merchant, which is the worse mistake.

Evictions were not taken as a sign of hoarding bots, since honest demand over the flow table causes them too.

## Storing and announcing

A report is one key, written at its start and end and every 5 s, so an attack adds little to the store's writes. The webhook is called only for what the store
has, so an id is never announced and then lost. What has been announced is stored with the report, and a new leader sends the rest.

## Limits as built

- Bots that behave like clients, fit under the caps, or hold a connection after one request get no report. Idle connections have no top sources,
  and count only once they end, which for a slow client can take 75 s.
- Bots' requests count as clients' until the gateways have told them apart, which takes a few seconds of refusals, and longer for bots that pause. Those that are answered always do.
  So the refused share can overstate the harm.
- A merchant that is refused for a sudden rise looks like a bot if it is new, asks 20 times what it usually does, or opens a connection for each request. So do the shoppers of one merchant whose sale overfills the caps.
- Without a leader, the first line and the graphs still work, but no report is written.
