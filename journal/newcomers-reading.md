# Reading it as a newcomer

A model that had not seen the code read the README and `docs/architecture.md`, and then followed a packet, a request, a rule
and an announcement through `src/`. It read those paths and the shared folders. Of the rest, the planner and most of `lab/` and
`bench/` included, it read little beyond each header's opening comment. The question was whether one can go forward without
doubling back.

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
| `seawall init` accepts more than 32 gateways, and sites send connections only to the first 32 | It should refuse them. That changes behaviour, also for the lab's largest scenarios, so for now the configuration page states it |
