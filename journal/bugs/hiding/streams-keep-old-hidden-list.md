# Open streams kept the old addresses after a reload

**Found by** a model tester. A WebSocket and an event stream named an application server that was added after they opened.

**Cause.** A reload made a new hider, and an exchange kept the one that it began with.

**Fix.** A service has one hider, which changes in place. That lets hiding be turned on or off under a stream: off releases the bytes that were
waiting, and on cuts a stream that is coded, framed or a WebSocket, since its start was not followed.

**Cost.** None measured.

**Test.** `Relays.OpenStreamsAreSearchedForTheAddressesOfAReload`, `Bodies.HidingCanBeTurnedOnAndOffUnderAStream`.
