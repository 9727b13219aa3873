# Which of a key's attempts decides

**Problem.** After `resolve not-run` or a repeat, a key has several attempts that were sent, and the earlier one's outcome may come last. A record has no spare byte, and 0.5.0's voters must go on copying all of them.

| Option | Result |
| --- | --- |
| Free the earlier attempt when the later is answered | Misses a retry that is itself lost |
| Free it when the later one wins | Loses its late success, and frees the key if the repeat is then released |
| Only let successes lead | A late 502 replaces the retry's 402, and hides its loss |
| A generation in the attempt's number | It is known only after the vote, so a retry after any release would ask twice |
| Numbers from the wall clock | A stray claim that lost the vote would outrank the error that it lost to |
| A record that the earlier attempt is superseded, and a bit for failures | Chosen. A key with one attempt is as before |

The record is a freed attempt whose number is the other's plus 2^47, so old voters store and copy it. A repeat sends it ahead of its ask, and `not-run` reads it back before the release. Any majority that shows the retry therefore shows the record. It is kept for as long as any attempt holds the key.

The bit is the lowest of the origin's hash, which was always set, and which matters to old nodes only while an attempt is open. A voter of 0.5.0 drops it if it already has the claim, so copies merge it with an or. An outcome without it counts as a success.

**Cost.** One record for each superseded attempt. An owner copies a key's attempts once for each vote that shows any. Nodes of 0.5.0 still choose by arrival, and send only that attempt's response. In a mixed mesh a retry therefore got `key_answer_withheld`, so a stored success now also frees the attempts that it superseded.
