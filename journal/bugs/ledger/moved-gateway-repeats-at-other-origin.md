# A moved gateway repeated lost requests at its new origin

**Found by** a model tester. With `repeat_lost`, 5 of 5 lost payments reached two origins after a reload.

**Cause.** The origin in a claim was read once, at the start.

**Fix.** A request says by which edition of the settings its worker read it, and the claim takes the origin from that. So claim and applications agree
even during a reload. `init` refuses to give one origin's name to another.

**Cost.** Requests that were lost before an origin was renamed are not repeated.

**Test.** `test_a_gateway_that_is_moved_by_a_reload_repeats_nothing_at_its_new_origin`,
`test_init_refuses_to_swap_the_names_of_origins_that_repeat_lost_requests`.
