# A lost payment was repeated at another origin that had taken its origin's name

**Found by** a model tester. With `repeat_lost`, `dub` was renamed and a new `dub` was added, or two origins traded names. 8 of 8 payments were charged at two origins.

**Cause.** A claim records a hash of the origin's name. The only guard was in `init`, which sees one edit at a time.

**Fix.** The owner's run already shows its gateway. A repeat now needs an origin that has both that name and that gateway, for every attempt that holds the key. It checks again when it has won, since the votes may show further attempts. `ledger lost` names an origin by the same rule.

**Not taken.** An id that follows the gateways, since gateways move between origins. An id issued by `init`, since 0.5.0's gateways could not then repeat the new ones' claims, and `init` would still have to guess which origin is which.

**Cost.** The lost requests of a gateway that has left its origin are not repeated, and wait for the operator. A new data centre that takes over both the origin's and the gateway's names still looks like the old one.

**Test.** `Attempts.AreRepeatedOnlyWhereTheirOriginsNameAndTheirGatewayStillAre`.
