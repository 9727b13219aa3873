# A distant detour gets the requests behind it refused

**Found by** a model tester. An origin's application was down, and the other origin was idle and a round trip of 300 ms away. An HTTP/2 client sent ten GETs and a payment at once.
Eight got 503 `over_cap`. Before GETs [waited for the host's word](502-for-a-detour-that-never-ran.md), all were served, though a burst of keyed requests was already refused so.

At 80 ms none is refused, but a payment behind twenty GETs now takes 3.4 s in place of 1.8 s.

**Cause.** A stream keeps its connection's turn while it waits for that word, so each takes two round trips. `Exchange::take_detour` takes 600 ms for a wait for room, whatever the distance.

**Fix.** Up to 400 ms of the wait for the word is left out of that time. The extra round trip stays: it is the price of a true 503.

**Test.** `distance_is_not_taken`.
