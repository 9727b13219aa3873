# Keys of a name that moves to another service

## The problem

Keys are stored under their service. With one service at an address, two uses of that address had the same clients, and had to share a scope
([recording how keys are made](recording-how-keys-are-made.md)). With several names there, that rule refuses every second service, and without it a host that moves is charged twice.

So the record holds each service's hosts. That settles moves between services that list them. The hard case is the default service: every name that is added was
the default's until then, and every name that is removed becomes its. Mostly no client has moved, but no config shows that.

## Options

| Option | Outcome |
| --- | --- |
| Always ask for `former_` lines | Not built. A service has one former scope, so two names could not be removed together, and removing one with `client_ca` would make the default ask for certificates |
| Ask only if the two services share an application | Built first. By reading, it runs a retry again when a host is split off to new servers in front of the same database |
| Go by the names in the default's certificate | Not built. `init` cannot read it, plain HTTP has none, and a wildcard certificate covers every new name |
| Record the hosts that clients really sent | Not built. Strangers would write the roster |
| Refuse that host's keys for a retention | A new name would take no keys for an hour. Kept for where the account in the other scope is unknown |
| Seek that host's keys in both scopes | Chosen. Other hosts pay nothing, and the retry gets its answer |

## Claim or look

A gateway that has not reloaded finds a new key only if that was claimed in the old scope too. But such a claim takes the key from the default service's own clients,
and a shop may well pass its key on to the payments API. So a key is claimed in both while the record says that the old use may be in force, which ends
1/32 of a retention after the last reload. After that the old scope is only read.

## Left

A gateway cannot work out an account by another service's headers or certificates. Adding a name beside such a default needs `former_` lines.
`ledger show` and `resolve` cover the service that they are given; `ledger lost` lists both entries.

**Tests.** tests/faults/test_shared_addresses.py. With the search in both scopes taken out, the four cases of a name that leaves or joins the default run their retry again.
