# Nodes ignored a forced store whose abandoned twin had resumed later

A model tester found it in the epochs, before their release. One controller was forced while it was cut off, and the other two then resumed once.
When the network healed they joined the forced store, but no version was acknowledged again, even after `rules resume`.

Epochs rank by their founding first, and terms by time. So the abandoned store had the lower epoch and the higher term, and sites and gateways heed only the highest
term that they have heard. The gateways' marks would have shown it, but the forced store's first mark replaced them.

A gateway's mark now keeps the highest term, and a leader that sees one above its own takes a new term. A store that has heard of a later epoch does not, or it could
outbid its successor. For the same reason the leader does not learn the term from a site's ask, which names no epoch. The cost is one more change of term and one more skip.

Test: `test_a_forced_store_is_heeded_although_the_abandoned_one_resumed_later`. Its first draft wrote with the command, which reached the forced store as well.
