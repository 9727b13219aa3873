# Whose word clears a restarted store

**The problem.** A store that starts from a disk may be old, and so may the nodes that agree with it. [Rules were lost](../../bugs/rules/one-sites-word-was-overruled.md) when the one node that knew more was outvoted, or away.

**Tried first: serve nothing until every node is heard.** After a power cut, one dead node of any kind then kept the whole mesh from announcing. Twelve tests of the ledger failed with "nothing is served", and a cut-off site stopped all changes.
That gives up the mesh's main job for a case that needs two old disks.

**Chosen: two thresholds.** The log is served on the word of a quorum with its disks. It is *proven* only by every node, by nodes that followed a proven store without a break, or by `rules resume`.
Until then no backup can overwrite the good one, and any one node that knows more brings a hold.

A wrong first draft counted nodes that the unproven store had itself vouched for. A node now says whether its last word came from a proven one.

**Cost.** After a power cut, backups fail while any node is down. The error names it.

**Left.** If the store and most gateways go back together, and every node that knows more is down, restarted sites enforce the older rules until one of those returns.
