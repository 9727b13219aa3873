# Reading it as a newcomer

A model that had not seen the code read the README and `docs/concepts/architecture.md`, and then followed a packet, a request, a rule
and an announcement through `src/`. It read those paths and the shared folders. Of the rest, the planner included, it read little
beyond each header's opening comment. The question was whether one can go forward without doubling back. A second model later read
all of `lab/` and `bench/`, and a third tried the manual: see the last two sections.

## Where the reader had to double back

| Place | Why | What changed |
| --- | --- | --- |
| The architecture page | It named folders of up to 65 files. The request's path left out `src/gateway`, where the claim and the permit are joined | It names the files in order, with the process that each runs in |
| `SiteEnd` | In `flows` and `steering` it was the shell on the event loop. In `rollout` it was the logic inside a shell called `Follower` | Shells are `SiteEnd`, `GatewayEnd` and `ControllerEnd`. In `rollout`, as in `flows`, what they wrap ends in `Logic` |
| `Relay`, `Service`, `FrontDesk`, `Overseer` | Four more names for the same idea. The mesh has relays, the config has services, and the gateway has both a `Front` and a `Desk` | The same three names |
| A site's handover | It included the BGP keeper's header, for socket helpers that lived there | They are `announce/channel.hpp` |
| `mesh/topic.hpp` | It sent the reader to the wrong topic for cookie keys, and gave one direction of another | Corrected |
| Run, room, door, lever, understudy | Each is used far from where it is explained | A table of words on the architecture page |

The packet and the request read straight through once their files are known.

## Dead and repeated code

| Search | Real finds |
| --- | --- |
| Runs of six or more repeated lines | None to the letter. 93 pairs were alike in shape only, most of the largest in `.proto` files and at the heads of files, and were not opened |
| Reading | Stripping a byte order mark, three times; the CLI's table type, in six files; "is this role a user?" as a comparison of enumerators, three times; the name `ledger.key`, twice |
| Symbols that no other object file uses, and cppcheck's `unusedFunction` | Three functions. Most of cppcheck's 44 reports were overrides, coroutine hooks, or calls that it missed |
| Names that occur once, and reading | Two more accessors, and the model's `raw_loss`, which cost a pass over every connection in each second of a flood and was never read |

No file in `src/` or `lab/` has over 350 lines. The formatter had broken one diagram and one list in comments.

## What was left

| What | Why |
| --- | --- |
| `Door`, `Verdict`, `Roster`, `Leader` and `History` each name two or more things | Each is right in its own namespace, and they seldom meet in one file |
| `site/site.cpp` holds the lease gate's wiring, the farewell and the handover | They share state, and a split would trade 250 readable lines for hooks |
| The ledger keeps runs as bare integers, and `Front` does so with connections | They go straight into protocol buffers. A type would add a conversion at each use |

## The lab and the benchmarks

A packet, a request and a rule each read straight through, but no page named their files. `docs/lab/README.md` now does. Reading found these faults:

| Fault | How it showed | Change |
| --- | --- | --- |
| `added_wait_ms` never subtracted the direct round trip. The list of fields that a worker is sent lacked it | Every request in a history had `"direct":0`. In a run of 6 sites the figure was 4 ms under the whole wait, and is now 31 ms under | The field is sent. A described struct that omits a field no longer compiles |
| The end of a `demand` event restored what held at its start | With two that overlap, 600 requests a second went on for good where 300 were due | The latest in force counts, as in the model. No shipped scenario has two |
| A bad `--settings` value was found only inside the seal | Of 28 retyped copies of a file, 4 gave exit code 3 and a line of the generated `mesh.toml`. The last run's results were gone by then | It is checked first, and gives 2 with the user's file and line |
| A misspelt part of a benchmark | It printed `[]` and exited with 0 | Refused |
| `workers.log` lay outside `logs/` | A new run did not clear it, so an error could quote an earlier run | Moved |

Of 29 retyped copies of a scenario, none was misread, and the 6 that were refused named their line.

| Kind | Finds |
| --- | --- |
| Written twice | Entering a namespace, socket addresses, following an attack's waves, seeding an event's picks, the largest datagram, the exit codes, which machine has a client, a station's name in the history. A search for repeated lines found none of them |
| Two jobs in a file | `trunk.cpp`, `cli/run.cpp`, `sandbox.cpp`, `topology.cpp`, `geography.cpp`, `bench/filter/native.cpp` |
| Misleading names | The traffic's `Link`, `Host` and `Progress` each met a namesake. A stage's `machines` were only the witnesses. `model/demand.hpp` held the flood |
| Dead | A count of refusals, and the destructor of a lab, which is never destroyed |

Fifteen modelled runs gave the same files before and after, byte for byte. Left as they are:

- The model and the application have the 99th percentile's z-score as 2.326 and 2.3263. One constant would change seeded results.
- The model ends a `demand` at once where it works out the load on links, while its clients ramp down.
- An empty scenario file runs the defaults, since a file names only what differs from them.

## Operating it from the manual

A model tester with only the README, `docs/` and the example `mesh.toml` put nginx and a small payments application behind Seawall,
first by the tutorial and then by the deployment guide. The machines were network namespaces, the provider was a BIRD, and the
daemons were started by hand. The package, the units and ACME were not tried.

The tutorial worked as written. `seawall trace` led from the client's id to the cause of a reused key, a killed nginx worker, a full
cap and a blocked path. Resolving a lost outcome and replacing the certificate worked. Through a gateway's restart, 240 payments on
8 connections all got 201, with 240 charges and no reconnection. The slowest took 1.3 s.

| Where the tester was stopped or misled | What the manual says now |
| --- | --- |
| Every request timed out, while `check` and `status` found nothing wrong. One cause was GRO on a veth, which the manual had. The other was checksum offload on the client's veth, which it lacked | Both are host settings, and the guide links to them at its first `curl` |
| The application charged and died behind nginx, as the guide sets it up. nginx's 502 was stored as an answer, and `ledger lost` said that no outcome was lost | A section on how to find and resolve such keys |
| With the application down, a new client had its connection refused. The tester expected 503 `no_application` and an id | The pages on services and tracing describe this |
| A second `rules undo` blocked the path again | The page on rules warns of it |
| `trace` found nothing just after the response, and found the request a second later | Try again in a second |
| `ledger resolve` given a request's id said only that no request holds the key | It takes the key |

Only the manual changed. `check` still says nothing about a veth's settings.
