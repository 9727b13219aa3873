# Whose waiter gets the next permit

Each shard has its own queue, and all take permits from one pool. `Shards.EightyOfThemShareATightCapOf120000Fairly` showed requests that waited 0.9 s in a queue that was only 0.3 s long: the same shards kept losing.

| When a shard looks for a permit | Requests that waited over 0.5 s, of 576,000 |
| --- | --- |
| When one comes free, plus a thousandth of the time that its waiter has left | 423 |
| The same delay when it waits for the pace, too | 138 |
| **In rounds of 2 ms, with that delay inside the round** | 0 |

The delay alone does not order the shards. They fall out of step, and one that gets a new request looks at once, so whoever comes next takes all that has come free. Rounds give them a common start.

A round can leave a permit idle for up to 3.5 ms of its second. A shard waits for one only while another shard has waiters too.

Numbered places in one shared line would be exact. They were not built, since a frozen shard would hold the front of that line.
