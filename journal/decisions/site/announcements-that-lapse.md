# Announcements that lapse

## The problem

A site must stop announcing within 2 s of losing its lease, and also when its daemon is killed or stopped with
SIGSTOP while the host stays up. The lease is 1.7 s, so the withdrawal has 300 ms. The daemon must also know when
the withdrawal has gone out, because it may pass packets again only then.

## Options

Only the last was built. The others were ruled out on paper.

| Option | Why not |
| --- | --- |
| The daemon runs `birdc` itself | A frozen daemon runs nothing |
| The daemon feeds BIRD over a local BGP session | The shortest hold time is 3 s |
| A kernel address with a lifetime, which BIRD exports | The kernel expires addresses lazily |
| A static route that depends on BFD from the daemon | Tight enough, but it needs our own BFD speaker and a spare interface, and still says nothing of when the withdrawal left |
| **A keeper process with a deadline** | One more process for each site |

The keeper holds two configs, announcing and silent, and a deadline on the monotonic clock. It is the only writer
to BIRD, so a renewal cannot race a withdrawal. Its report of a withdrawal names the deadline that lapsed, and the
daemon ignores a report about any deadline but its latest.

`build/bin/bench-announce` times it; see [the figures](../../measurements/figures-by-part.md#bgp-and-sites).

## Handover

The first plan was a new process that starts beside the old one. But gateways keep one session for each site, so the
old process would lose its tunnels and its lease the moment that the new one dialled, before the new one had
any rules. Nothing would overlap but the loading of the filter.

So the daemon calls `execv` and passes on the keeper's socket with a longer deadline. The process id stays, which
suits systemd, and there is no state to convert between versions. The cost is a stall: in the lab, with 4 sites and
no rules, the site was deaf for 1.4 s, of which 0.8 s was starting up and 0.6 s catching up. A curl that asked ten
times a second kept its connection, and its slowest answer took 1.2 s. The stall grew with the rules and flows to be fetched.

Three ways to remove it were weighed, and the last was built.

| Option | Why not |
| --- | --- |
| Pass the sessions, rules and flows to the successor | Every one of those structures becomes a format between versions |
| The successor joins under a second id, and is promoted | Each protocol would have to follow a peer whose id changes |
| **A third process, under a second id, covers for the `execv`** | The site catches up twice |

Members' ids were already odd, so the even neighbour was free, and the directory and the rule log serve any peer with a site's
certificate. Only replies had to learn of it. Two things were not obvious. A lease does not make a taker's rules as new as the giver's, so the giver
freezes its own and the taker waits to reach them. And the leader may acknowledge a write once every site holds it, which
says nothing of an understudy, so that shortcut is off while one exists.

With four restarts in 30 s and a million rules, clients repeated 424 packets under the old design and 97 under this one, against
about 70 with no restart. The worst 5 s went from 83.4% on time to 97.0%.

The understudy turned out to be a rehearsal too. A program that cannot start used to take the site down, and now costs nothing.

## A frozen keeper

The keeper guarded against a frozen daemon, and nothing guarded against a frozen keeper. The daemon could watch it, but the two
may freeze together. So the keeper sets a kernel timer that sends it SIGKILL, which a stopped process cannot put off, and
BIRD follows it down. The 3 s are longer than the keeper waits for a BIRD that hangs, which it must kill itself.
