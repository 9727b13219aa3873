# Tell a quiet source's requests in sums

## The problem

Each gateway told every other about up to 4,096 sources twice a second. At full size each heard of 240,000 a second, and recording them was over a third of its supervisor's time in `bench-slice`.
Most of that was wasted. The table has 524,288 entries for 4 million sources, so a quiet one was pushed out before its next request, and pushed out the gateway's own clients on its way.

## Options

| Option | Outcome |
| --- | --- |
| Flat arrays in place of protobuf objects | Not built. Parsing was about 5% of the thread, and waiting for the table's memory 24% |
| An index of each set in one cache line | Not built. It would make each record cheaper, but the news would still grow with the mesh |
| Drop unknown sources at the receiver | Not built. A new regular would get in only by chance |
| Cells of gateways | Not needed |
| **The sender keeps count of what it has not told** | Chosen |

A source's entry has the history that it has earned here and that nobody has heard of. Of the sources whose requests were simply served, each gateway tells the 16,384 ÷ (gateways − 1) that have most, with that sum.
The receiver adds the sum to the history and not to the recent use, so it is no burst. A source with a refusal, a rejection or a heavy request in a shortage is told at once, as before.
With five gateways or fewer, or under about 30,000 sources a second, all are told as before.

## Gain

The supervisor took 21.8 to 24.5% of a core before and 12.3 to 14.2% after, in [three alternating runs](../flows/a-keeper-for-new-flows.md#gain).

A throwaway model had 30 real tables and `Gossip`s at an eighth of full size, with the lab's clients, for 300 s. It counted requests by clients that had asked in the last minute. One run each:

| Sources heard a second, at full size | Own clients judged `unseen` | Other gateways' clients, had they come here | Those over 0.2 a second that count as regulars |
| --- | --- | --- | --- |
| 272,000: all | 53.6% | 53.0% | 89.4% |
| 65,000 | 44.3% | 52.4% | 91.3% |
| **32,000** | 37.0% | 52.2% | 91.2% |
| 16,000 | 27.9% | 52.0% | 89.9% |

I had expected to lose knowledge of other gateways' clients, and lost none. The last row is as good at full size, but would begin to hold news back in meshes whose sources all fit the table.

## Cost

In a large mesh, a source's recent use at other gateways is short by the few requests that are untold, until one is refused. A gateway of 0.5.0 ignores the sums, so during an upgrade it knows less of quiet clients elsewhere.
Bots at full size were not tried.

## What stands in the way

- A gateway still forgets over a third of its returning clients. That takes a larger table, or one that favours its own.
- Traits are told as before. In the slice they are 2,200 values from each gateway, four fifths of all news. Summing them would make rare values look grown once a flood had them told in full.
- A flood of refused sources brings the news back to its old size.
- What is left of the thread is spread thin: `learn` 18%, the kernel 25% (pings, leases, reports and news), and the copy of the directory about 10%.
