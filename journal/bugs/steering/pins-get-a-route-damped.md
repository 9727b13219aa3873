# Pins got a route damped

**Found by** the developers. Three withdrawals and returns by `steering pin` took a link past the point where Junos suppresses a route, without a word.

**Cause.** Only the planner looked at the flap penalty.

**Fix.** A pin or unpin that takes an announced link past the planner's limit is refused, unless it is forced. A withdrawn link may always return. The refusal for the last transit comes first,
so that nobody forces a pin without having read that.

**Left.** A drain is not held back: a site whose sessions flap is the one that most needs it, and its route is then meant to stay away. Failures cannot be held back.

**Cost.** A second withdrawal by pin within about 15 minutes needs `--force`, or a drain.

**Tests.** `test_pins_stay_under_the_flap_limit`, `test_a_pin_that_would_be_damped_is_refused_and_leaves_other_ways`.
