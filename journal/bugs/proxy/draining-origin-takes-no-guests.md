# An origin that drained took no guests

**Found by** the developers. For minutes its cap went unused, while others refused requests.

**Cause.** A draining gateway was no host, so that guests could not prolong its drain.

**Fix.** It is one while it waits for clients of its own, and guests' requests do not count as reasons to wait. A gateway that has withdrawn beside a sibling that has not is no host, since it lends that sibling its share.

**Cost.** A guest that comes during the drain has only the last stage's time to finish, as a client that connects then. So it gets [only brief ones](draining-host-cuts-new-guests.md).

**Still open.** Guests are sent by reports that are a moment old, so they come in waves, and 95% of the cap is not assured. A fixed part for each sender [did better in a model](../../decisions/project/unreleased-work.md), and was not ported.

**Tests.** `test_an_origin_takes_guests_while_its_drain_waits_and_no_longer` and `WithdrawnGateway.IsAHostOnlyWhileNoSiblingTakesOverItsShare`. `test_a_draining_origin_uses_its_cap` is expected to fail.
