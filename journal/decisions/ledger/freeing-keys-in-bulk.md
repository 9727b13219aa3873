# Freeing keys in bulk

**Superseded** by [resolving by an explicit list](resolving-by-an-explicit-list.md).

Marking a key done by mistake costs a 409. Freeing one by mistake charges twice. So the two need different evidence.

**Done** needs the ledger's word: a row's key and cells hash to exactly one request that it holds. The gateway does the hashing, so accounts, scopes
and keys without notes need no logic in the command.

**Not run** needs an export that is shown to be of that service, is newer than the request's end, and has nothing like the key anywhere in its raw text. The
likeness is loose on purpose, and does not depend on the CSV having been read rightly.

The manual's three lines are separate commands, and scripts paste them. The second therefore leaves its findings in one gateway's memory, and wipes
the last ones before it opens the file. The third frees only those. Losing that memory frees nothing. A single new command would have left the old
lines unsafe, and a mark in the ledger would have changed its format.

Operators also split the list by hand, by their own records. That must go on working, and the list's heading tells it from the whole list.

Measured once, on three origins that shared four busy cores: 2,500 lost keys against an export of a million rows took 5.1 s, and freeing 500 took 0.1
s.
