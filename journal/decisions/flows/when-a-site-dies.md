# When a site dies

Its clients can hear, since replies leave by another site after a second. They cannot be heard until their routes move, 5 to 30 s later.
`scenarios/failures/site-power-off.toml` kills the busiest of 8 sites, which has nearly half of all connections. With seed 502 at 1:1000, 196 of its 1,890 connections were lost, which breaks promise 5.

| Lost | Cause | Change |
| --- | --- | --- |
| About 190, closed by their gateway | Waiting clients opened more connections, and those that had left could not say so. So the flow tables passed 96%, and gateways evicted the connections that were used least: those that they could not hear. That frees no entry, since the close goes unconfirmed | For 60 s, a dead site's connections are not evicted. Nor do the 5 s for a first request or the idle timeout end them |
| 3, timed out with their answer half read | The answer went to the site in its last second. TCP then repeats only the oldest segment, and waits for an acknowledgement that cannot come | The fast path sends all of it again, once, when it gives up on the site |

With both, the same seed kept 1,882 of 1,906.

Repeating everything at each timeout would need no word of the site. It would also send each answer three times more on a full link, where only the acknowledgements are lost.
[The same is done](../../bugs/flows/answer-dies-with-its-site.md) for connections that the kernel has, or that have been closed.

A bot behind a dead site is spared too, but it can add no connection meanwhile. If the tables fill with spared connections, sites refuse SYNs.

**What remains.** The scenario's clients wait 30 s, as long as the slowest route takes. Some are first heard in their last second, and the judge calls their timeout a strict hang: 22 in that run. No gateway could have answered or reset those in time.

One mission run, with seed 8202 at 1:2000, had a hung connection. Its history was not kept, and the same seed had none after these changes, so we cannot say that it was of these kinds.
