# A prefix that held a session's address took the site's routes

**Found by** a model tester.

**How it showed.** An operator added the prefix from which a site's link was numbered. `init`, `reload` and `check` accepted it, and 15 s later nobody was served.

**Cause.** The filter passes only the services' ports at an announced address, so it dropped BGP. The parser kept backhaul addresses out of `prefixes`, but not the sessions'.

**Fix.** The parser refuses such a `local_address`, in either family. The record of an earlier description is still read, so that `init` can mend a mesh that has one.

**Test.** `MeshParser.RefusesASessionWithinThePrefixesExceptInARecord`.
