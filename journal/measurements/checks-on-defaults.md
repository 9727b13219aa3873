# The checks run on the defaults

**Problem.** When `expect_continue` and `declining_statuses` lost their old defaults, the lab and the independent check set them back. So neither tested what a user gets.

| Override | Now |
| --- | --- |
| The lab's `says_continue` set `expect_continue` | It describes only the application. A new key was rejected, since a scenario describes the world, and `--settings` already sets the product |
| The independent check's `declining_statuses` | Gone. Its application says `Seawall-Not-Run`, and also runs some shared keys before a plain 429 |
| Its `expect_continue` | Only in the two schedules with nginx |
| Its `account_header` | Only in `ledger`, `detours`, `rolling`, `upkeep` and `origins` |
| The lab's `filter.flows` and `max_connections` | Kept: they are the defaults divided by the scale, and would otherwise never be reached |
| Its steering, frozen during the start and given a map | Kept: the map is an operator's input, and scoring begins in `auto`. So the lab does not test steering without a map |

Neither judge changed. The independent check's shared keys now carry a credential, since an anonymous repeat from another address counts as another client's.

**Results.** [The benchmarks](earlier-figures.md#with-and-without-expect_continue) have the scores. The setting made no difference to the mission, and 12 points to `slow-app`.
The mission with 60 sites kept five promises on 0.3.0 (seed 611, 96.5%) and at `564370b` (seed 612, 97.8%), both on full cores. `sites.txt` found no violation at `e8addbc`, and its judge noticed every doctoring.

**What failed.** `slow-app` with 60 sites and 5,000 rule changes a second filled six shared cores. It scored 78.4% by default, and 54.2% with the setting, in a run that was short of CPU twice as long
and broke promise 3 by 124 late refusals and receipts. That pair compares nothing, so the benchmarks use 16 sites.
