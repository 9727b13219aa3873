# A rule version is its number and its term

A store that was forced, founded anew or started from an old disk gives old numbers to new versions. Only a node that was *ahead* used to show that.

A running hash of the log would tell histories apart, but could not say which is the later, and the leader would need one for every version. No two stores share a term,
and terms are ordered, so the state keeps the first version of each of the last 32 terms that wrote any. Asks, pages and answers carry terms. Zero means unknown, which
keeps logs and nodes of 0.2.0 usable.

Until half of the gateways or most sites have been heard, a store that has started from a disk behaves as on hold. Refusing writes as well was considered. It would protect nothing more, since such a write is
neither sent nor acknowledged, and a new mesh could not be given rules before its gateways were up.

One site's word must not stop the log, yet a site that alone followed an abandoned store needs a version above its own. The leader skips ahead for it without a hold, once for each site in a term.

**Cost.** After a power cut that leaves most gateways down, sites wait for another gateway or for `seawall rules resume`. They used to announce on the store's word alone. That cannot be
kept together with "no site ever goes back", because an old disk looks like a good one.
