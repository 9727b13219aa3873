# A key is claimed twice while its scope changes

A key is stored under a hash of its service, its account and itself. Setting `account_header`, which our own 409 advises, therefore made every earlier key look new, and a retry across the change was
charged again. So did renaming the service. Gateways reload one by one, so it also happens the other way: first attempt at a gateway with the new setting, retry at one with the old.

| Option | Outcome |
| --- | --- |
| Only look the old key up | Misses that second case, in which the old gateway finds nothing |
| Always claim a second key that ignores the account | Doubles the ledger for everyone, for a change made once |
| Claim without the account, and with it only after a clash | Needs no setting. But when the first merchant's key expires, the second's retry wins it and runs again |
| Gateways remember their last setting for one retention | A new gateway or an empty disk remembers nothing |
| The description names the former scope, and `init` refuses the change without it | Chosen |

The two claims are made at once, so a request waits no longer, and they are settled together. Any two neighbouring steps of the change then share a scope. The operator ends it, because only
the operator knows when the last gateway reloaded.
