# Three origins refused a burst that one or two would serve

**Found by** a model tester. Each origin got ten requests of 0.2 s at once, with `max_in_flight = 4`. With three origins, about half got 503. With one or two, none did.

**Cause.** At a service's limit a request takes any detour rather than wait, and a guest may not wait at its host. After one refusal it tries another host, and that one's refusal is final.

**Fix.** A request that its second host turns away for lack of places waits at home, and takes no third detour.

**Cost.** A keyed request may be claimed once more.

**Test.** `test_a_short_burst_at_every_origin_waits_for_its_places`.
