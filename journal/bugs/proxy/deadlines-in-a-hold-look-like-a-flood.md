# A client whose deadlines pass in a restart's hold is taken for a flooder

**Open. Found by** a model tester. One HTTP/2 connection sent 250 requests a second, each with a deadline of 1 s. A payment of 6 s prolonged a restart's hold.
Afterwards the connection got ENHANCE_YOUR_CALM, and its 100 waiting requests failed. At 40 a second the connection survived, but 16 requests got REFUSED_STREAM.

**Cause.** The frames of the whole hold are read at once. Each cancelled stream is charged to the frame budget, and keeps its place until all are read.

**No fix was tried.** To forgive all held frames would give a flooder megabytes of them. It should be enough to drop a waiting stream's frames when its reset arrives, and to charge it then.

**Test.** `test_a_client_whose_deadlines_pass_in_a_hold_is_not_taken_for_a_flooder`.
