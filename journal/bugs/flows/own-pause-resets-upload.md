# A pause of the client's own network reset its upload

**Found by** the developers, by reading. Six seconds of silence in mid-request ended the connection.

**Cause.** A known gap started a deadline of 4.1 s.

**Fix.** [One deadline of 20 s](../../decisions/flows/survival-before-the-reset.md).

**Test.** `test_an_upload_outlives_a_pause_of_the_clients_own_network`.
