# Redirects that lead back to an earlier URL

**Found by** a model tester, who read the [rule for followers](changed-retry-follows-a-redirect.md) and sent 62 forms of `Location` to curl, Go, Node and Python's requests.

| What showed | Cause |
| --- | --- |
| `/pay` led to `/session`, and that back to `/pay`. A retry of the first request with another body **ran again** | It had the target of the last `Location`, and each step was weighed alone |
| The request that did follow, with the cookie from `/session`, got 409. Release 0.2.0 served it | Only a `mismatch` walked down the chain, and this one differed from the first in a field alone |
| After a redirect from `?ids=1,2` to `?ids=1%2C2`, every client got 422. Release 0.2.0 served them | Targets were compared without their escapes, so nothing could follow |

**Fix.** A stored redirect also says where it came from. A request that has that host and target may be a retry, and runs nowhere further down unless it shows a cookie that was set from that step on.
A request that differs only in its fields walks on too, and keeps its 409 if it fits no step, since a 422 would tell it to take a new key. Where only the spelling changes, the new spelling marks the follower.

**Left.** A chain that leads back without a new cookie is replayed in a loop, like a redirect to the same URL. [It could still run twice](chain-runs-twice-as-it-expires.md), and [some followers got 422](location-is-resolved-otherwise.md).

**Cost.** A stored redirect holds its request's host and target, and its new cookies twice. A repeat of it under other headers takes one more lookup, or more along a chain.

**Tests.** In tests/faults/test_redirect_chains.py: `leads_back`, `lead_back` and `only_respell`.
