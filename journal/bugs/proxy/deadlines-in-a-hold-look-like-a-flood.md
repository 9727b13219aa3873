# A client whose deadlines pass in a restart's hold is taken for a flooder

**Found by** a model tester. One HTTP/2 connection sent 250 requests a second, each with a deadline of 1 s. A payment of 6 s prolonged a restart's hold.
Afterwards the connection got ENHANCE_YOUR_CALM, and its 100 waiting requests failed. At 40 a second the connection survived, but 16 requests got REFUSED_STREAM.

**Cause.** The frames of the whole hold are read at once. Each cancelled stream is charged to the frame budget, and keeps its place until all are read.

**Fix.** When the hold ends, the frames of cancelled streams are dropped before the session sees them, and their part of the window is given back. They cost neither budget nor a place.
A flooder gains only two passes over frames that were already held.

**Test.** `test_a_client_whose_deadlines_pass_in_a_hold_is_not_taken_for_a_flooder`.
