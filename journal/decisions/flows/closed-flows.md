# Closed flows in a crowded table

Which flows give way, and from what fullness, is superseded by [the merge](../project/merging-the-two-lines.md).

## The problem

A closed connection stayed in every site's table until its client confirmed the close, or for 70 to 300 s. Behind a full link few confirm. `full-link` with 30 KB requests refused 8,783 connections at
the SYN with its origins all but idle. At full size there is room for 500,000 flows beside the 4 million open ones, which 13,000 unconfirmed closes a second fill in 38 s.

## The options

The entry is needed only to hear from the client. Resets go out without it, over the way that a flood leaves free, and replays are stopped by the spent cookies, which are kept apart.

| Option | Why, or why not |
| --- | --- |
| Always linger a few seconds | A client that an outage kept from its resets would hang, though the table had room |
| A fixed allowance for each shard | The same, once a shard closes more than its few at once. It also needs the number of shards in the mesh |
| A third state in the directory, which sites count apart | It changes a stored format, and still needs a bound |
| **Linger until the mesh's tables are crowded** | Chosen. A supervisor already has every gateway's flows, and tells its shards one bit |

Flows are dropped when their reminder next comes, which needs no list by age. One that is still delivering its last answer stays while the client acknowledges more.

## What it gave

| Run | Before | After |
| --- | --- | --- |
| `full-link`, static, 30 KB, seed 101: refused at the SYN | 8,784 | 0 |
| Requests answered at all | 55% | 80% |
| 4 million open, 13,000 closes a second and none confirmed, for 15 minutes of virtual time | Full in 38 s, by reckoning | At most 4.27 of 4.5 million flows. None of 894,000 replays reopened a connection |

The lab's "after" run also had [the new nudges](nudging-unasked.md). Its share on time fell from 1.0% to 0.3%, since the retries that used to be refused now queue at the origins after the flood.
The model counts entries and does not fill a real filter. It leaves out replays whose key has expired: those pass as any forgery does, once in 2 million.
