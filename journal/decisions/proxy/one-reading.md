# When servers read a request in different ways

**Problem.** Model testers passed `client_ca`, rules and the ledger with seven spellings that a real server reads otherwise than the gateway did.

| Option | Result |
| --- | --- |
| 400 unless names have only letters, digits and hyphens, and targets and credentials are ASCII | Simple, but it refuses `api_key` headers and raw UTF-8 paths, which ordinary clients send |
| Remove odd headers, as nginx does with underscores | The client's request changes silently. Removing a trailer would also change a key's digest across an upgrade, and its retry would get 422 |
| Rewrite each request into a normal form | It breaks signatures over the path or headers |
| Refuse where the gateway must act on one reading, and otherwise judge them all | Chosen |

The gateway must choose one host, one framing, one key and one account, so a request with a second reading of those gets 400.
A rule need not choose. One that refuses matches any reading of the path, method or credential, and one that allows must match all. Such a request passes unchanged if no rule minds.

Names of fields are compared by `reads_as`, which ignores case and takes any punctuation for `-`.

**Check.** test_readings.py sends 400 seeded spellings each to waitress, gevent, Hypercorn, aiohttp and Node, and compares what their handlers saw with the rules.

**Cost.** Two comparisons of length for each field. Further readings are made only if a rule asks.
