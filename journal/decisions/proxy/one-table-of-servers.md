# One table of servers

A server's state was rebuilt from the present list in four places: the resolver, the health checks, the probers and the pools. So every reload, restart or change in DNS forgot something.

`ServerTable` now keeps one entry for each address, for an hour after it was last listed. It is saved in the runtime directory, which outlasts a full disk, and in the state directory, which outlasts a reboot. The hand-over carries nothing new, since fields there would miss crashes. Checks and probers are live objects, so they stay where they were: they report to the table, and start from it. Pools are in other processes, and successive ones share each server's load.

An origin's servers go to other gateways inside the existing list of known addresses. So the format is unchanged, and a gateway of 0.4.0 hides them too.

**What is not restored.** A saved pass never makes a server healthy, because it may have fallen sick meanwhile. The table holds no times of departure, so a restart begins each hour anew, and a stepped clock cannot uncover an address. Names that were saved over an hour ago are looked up afresh.

**What stays.** `keep_applications` still covers a reload that replaces an address by a name whose look-up hangs.
