# The planner never relieved a site whose clients sent one request on each connection

**Found by** a model tester. A link was offered three times its capacity beside two idle sites, with no map. Nothing changed in 45 s.

**Cause.** A first request is no sighting. The planner's only clients are then the providers themselves, which no prepend moves.

**Fix.** The planner's worlds hold at least six networks for each site. Those that neither the map nor the clients supply are guessed, as any unmapped network is.

**Cost.** None for a mesh that has a map or has seen that many networks.

**Test.** `test_a_full_site_is_relieved_although_clients_send_one_request_a_connection` in `tests/faults/test_steering_gaps.py` fails on 0.4.0.
