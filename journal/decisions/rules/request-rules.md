# Request rules

## The problem

A model tester flooded `/v1/tokens` from 1,000 addresses with one API key and one User-Agent. No rule could name those requests: rules knew
only packets. Answering 429 in the application still spent the cap.

## Decisions

Only the chosen design was built. The others were rejected by reasoning, and have no figures.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Where rules live | In the rule log, as a record whose key is the rule's canonical text. A new flag marks it, so old pages and backups read as before | A second document in the store would need its own versions, undo, expiry and backup. Text inside `Match` would enlarge every site's changes and each of a million table slots |
| How gateways get them | From the log that they already relay. Request rules sort under `0.0.0.0/0`, so a gateway stops reading a version at the first other source | Sending them whole, like partners, is not covered by a version's acknowledgement |
| Patterns | `*` alone, as one `memmem` for each piece | RE2 is linear too, but its factor and memory depend on the pattern, and paths and agents need no more than `*` |
| `..` in a path | It meets every path condition that restricts, and none that allows | Resolving it picks one reading. `/v1/tokens//..` is `/v1/tokens/` by RFC 3986, and `/v1/` once slashes are merged. `/v1/a%2fb/../tokens` depends on whether decoding comes first |
| Limits across shards | A [sliding window](../../bugs/rules/limit-passes-twice-its-number.md) in shared memory for each value | A share for each shard gives a client with one connection only that share |
| Limits across gateways | Each reports what it spent every 100 ms, and the others add it to their count | Asking an owner adds a round trip to each request, and fails with the owner. Equal shares starve a client that uses one gateway |
| Countries and AS numbers | `rules sync --select` turns them into a list of prefixes, which sites drop | A lookup at gateways could combine them with a path. But every gateway would need the same file, outside the log's versions, and the traffic would still reach it |
| Credentials | Rules take only the keyed digest, which a gateway computes | Digesting at the controller would need the gateways' secret there, and the audit trail keeps a write's first line as it was sent |

## Figures

`tests/faults/test_request_rules.py` offers about 290 requests a second to `limit 50`, through two gateways for 5.04 s. One ideal bucket would
pass 302. With one shard each they passed 300, and with four 299 (one run each).

Without request rules, a request pays one test of a flag. The cost with rules was not measured.

## What is left

- A gateway that is cut off from the controllers keeps its old rules, [made stricter by those of the sites](../../bugs/rules/missed-request-rule-shuts-every-gateway.md). If it withdrew, it would stop payments
  whenever the controllers are down.
- `Retry-After` is always 1, even for a limit over a day.
- Requests over a limit do not count towards a ban, as dropped ones do. Their responses [are charged to their source](../proxy/costly-work-takes-turns-by-source.md).
