# Rules that cannot cut a service off

## The problem

The [planner](../steering/steering-upstream-filters.md) says what a neighbour should filter. A site has to say that in Flowspec, to a router that we cannot see
and that never answers. It may install some rules and not others, and a mistake drops our own clients before they reach us.

## Which rules

The short way is to pass each service and "too big", and drop the rest of the prefix. That also covers a service's port at the prefix's other addresses.
But if the router installs the last rule and not the first, everything is dropped. We did not build it.

So each rule that drops names only what can never be clean, as ranges: other protocols, other ports, other ICMP types and codes, and fragments.
The property test can then judge one rule at a time, which covers every order and every subset. It costs five rules a prefix, where the model had assumed four.
It also leaves port 443 open on the whole prefix, so the site does not count `closed_port` as junk when it reports evidence. An honest neighbour would seem to ignore us.

Order matters only for how well the rules work. The RFC tries a rule with a source first, so known clients come before the policer. Their rules name TCP,
or they would pass UDP forged from those prefixes. A fragment rule without a protocol would sort after the policer, and first fragments would be policed instead of dropped.
Naming ICMP and TCP in it moves it ahead.

## FRR ended the session

With one service, FRR 8.4 read back every rule. With 64 ports it answered the update with a notification, eight times in 30 s, and so the site had no route either.

| Closed ports as | Result |
| --- | --- |
| One rule of 65 ranges, 398 bytes | Session ended |
| One rule of 17 ranges, 110 bytes. We had guessed that the two-byte length from 240 on was at fault | Session ended |
| Two ranges to a rule | Accepted |

FRR has room for five comparisons in a field (`BGP_PBR_MATCH_VAL_MAX`), and a range takes two. Three scattered ports would have been enough to take a site down.
The policer lost its list of ports for the same reason, and needs none, since the rules for closed ports sort before it.

## The budget, also during a change

A provider may end a session that passes its limit for an instant. A second BIRD with a limit of 1,000 stayed up while full lists were replaced, so we need no spare rules.

## Lapsing

The rules are in the config that the keeper holds only while the daemon vouches for it, so they needed no mechanism of their own. A site does not store them.
The leader sends orders only when a site differs, so a site with a policer reports itself unconfirmed once a minute, and drops the policer after three without an answer.

## In the lab

The neighbours decode the updates with code of their own, and match every packet. Reading the rules back into the model's three fields would have been cheaper, but a wrong
range would then have cost nothing. Links are still worked out on rates, with the shares that the last 2,000 or so packets were passed, policed and dropped.

On `scenarios/upstream-filters.toml`, on time in percent:

| | No rules | Junk alone | With the policer |
| --- | --- | --- | --- |
| Model, seed 1 | 33.9 | 54.6 | 56.6 |
| Model, seed 2 | 28.7 | 60.3 | 79.8 |
| Model, seed 3 | 42.5 | 58.2 | 65.0 |
| Real packets, seed 1 | 46.3 | | 65.9 |
| Real packets, seed 2 | 40.8 | | 75.5 |
| The same, with two machines at each site | | | 79.0 |
| Real packets, seed 2, SYN and ACK alone | 43.0 | | 73.4 |

The policer can overshoot. At seed 1, once it bit, the sites carried half of what they could, and on time fell from about 67% to between 54 and 63%.
The model's worst 5 s at that seed also fall, from 43% with junk alone to 33%. We have not found why.
