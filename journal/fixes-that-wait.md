# Fixes that wait for a whole run of the checks

The nine commits from 5bfed69 to d3c9e13 passed their own parts' tests, but no whole run. The commit after them returns the code to that of 7c34068,
which had one. Take them back first with `git cherry-pick 5485c06..d3c9e13`. Each has its tests and journal files.

| Part | They fix | They show, and leave open |
| --- | --- | --- |
| Ledger | A detour tried anew that a frozen host runs too; a `former_` line that goes too soon; a trial's disk refusing all keys; supplied answers; unread bodies | `resolve --account` frees a key from before accounts; a removed, frozen gateway escapes `--stopped` |
| Store | A foreign, stray or hung disk; a stall in mid-upgrade; `rules sync` on a slow link | A bad bit drops a rule; a store lost just after the upgrade |
| Sites | A forced old disk drains every site; late segments reset moved uploads; a filter left on a dropped link | |
| Gateway | Ports used up by 204s; one orphan keeps all permits | A crash while a server is off; two more ways to refuse slow applications early |
| Hiding | Wrong bytes, 416 or whole files for ranges; 1.3 GB for one gRPC answer; a stripped field | Servers that shorten ranges; far suffix ranges. docs/gateway.md must follow them |

A model tester also found these, whose fixes are in no commit on main: `check` fails every file without D-Bus, and misjudges some logs; a purge deletes files that are
mounted below /etc/seawall; a 10 s outage of the ledger, or one greedy address, raises a critical alert; `steering import` ignores unknown keys.
