# A site could not start while one uplink's device was missing

**Found by** a model tester.

**How it showed.** A site served on when one of its two devices went. After a crash it exited with "this host has no interface", so the good uplink was dark too.

**Cause.** The start looked up every interface, and any failure ended it.

**Fix.** A missing interface is an unfiltered link, like one that goes later. Nothing is announced on it, status names it, and it gets the filter when it appears.
The old refusal also caught misspelt names, and kept a restart from losing a link to one. So a start still fails if every interface is missing, or if the session's address is on another wire. A reload still refuses a new name that is missing.

**Cost.** The number of forwarding threads is chosen at the start, without the missing card's queues.

**Tests.** `OnInterfaces.StartsWithoutOneOfItsInterfacesAndTakesItWhenItAppears`, `DoesNotStartWithoutAnyOfItsInterfaces`, and a line of `Preflight.RefusesAnInterfaceOnlyIfTheAddressIsSurelyOnAnotherWire`.
