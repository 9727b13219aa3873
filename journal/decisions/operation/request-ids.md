# One id for a request, and where its story is kept

A model tester who played a new operator could not trace a failed payment. A response had no id, the access log had no key, and the ledger gave only a state.

## The id

| Option | For | Against |
| --- | --- | --- |
| Gateway and counter | `trace` could ask one gateway | It tells any client how many gateways there are, and how busy each is |
| A UUID | Familiar | Hex digits can spell an origin's address. Eight given digits turn up once in about 700 million ids for each address, which is 40 minutes at 300,000 a second |
| The client's own `X-Request-Id` | No new header | A client could choose another's id, and retries share one |
| **20 random consonants** | Says nothing, and spells nothing | `trace` must ask every gateway |

The bits come from the kernel, 4 KiB at a time. The seeded generator would do for uniqueness, but it can be run backwards, and two ids would then give the number of requests between them.

The header that goes to the application had to join the fields that may vary between attempts. Otherwise no retry would have matched its first request.

## The story

| Option | Against |
| --- | --- |
| Every attempt in the ledger | Refusals would cost a replicated write, which is what a flood wants |
| The id in each claim | It would give a lost outcome its id, but changes the store's format and adds 10 bytes to each key in memory. The application's log has the key already |
| A ring in each shard's memory | At 20,000 a second, 100 MB holds about 15 s. People ask after hours |
| **Search the access logs** | They must be on, and a dead gateway's are out of reach |

The stored response names the request that ran, in an added field, so `ledger show` works without any log.

The log stays off by default. At 400 bytes a request it writes 48 MB/s at an origin's cap, to the ledger's disk unless the operator picks another.

The search is `memmem` over blocks from the end of the file. Mapping the file would have been shorter, but `copytruncate` would then kill the gateway with SIGBUS.
