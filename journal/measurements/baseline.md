# The baseline

Commit `de20a63` is the first on which the whole path was seen to work at the mission's size: 60 sites, 3 origins and 3
controllers at 1:1000, with 50,000 rule changes a second. Later versions are timed against it, with

```sh
seawall-lab run scenarios/mission.toml --out DIR [--policy static]
```

Seed 1, each run alone on an 8-core AMD EPYC virtual machine. Both runs were valid.

| | Planner | `--policy static` |
| --- | --- | --- |
| On time | 97.31% | 69.07% |
| Worst 5 s | 94.75% | 48.48% |
| Answered at all | 100.00% | 87.99% |
| Announcement changes | 24 | 0 |
| Connections moved, and survived | 1,090 and 1,090 | none moved |
| From a rule's submission to every site, p99 | 1,040 ms | 1,412 ms |
| Promises | all five kept | 3 and 5 broken, 5 cases each |

On an idle 32-core machine, three runs cut to 90 s were valid too, at 97.1 to 97.5%.

## What surprised us

- **Doing nothing is much worse with real TCP than in the flow model,** which gave `static` 81.5% on this seed. Backed-off
  timers, reconnections and retries all add misses that a loss rate alone does not show.
- **The first full run, earlier, was invalid:** it shared 32 cores with eight builds, and delivered 81% of the flood. The
  same mesh then ran validly on 8 quiet cores. The lab needs few cores, but it needs them to itself.
- `bots.toml` was at 62.5% on time at this commit, although no promise was broken. The promises say nothing of who
  gets the capacity.
