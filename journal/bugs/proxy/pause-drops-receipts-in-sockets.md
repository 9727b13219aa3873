# A gateway that woke from a long pause dropped receipts that lay in its sockets

**Found by** a model tester. 800 payments were answered while their gateway was stopped for 1.2 times `application_timeout_s`. 288 got `key_outcome_lost`.

**Cause.** A turn takes 256 events, and the sweep of deadlines came after two turns. A socket is read only after its event.

**Fix.** Before a call gives up, it tries to send and to read once more, whatever the events have said. If anything moves, it goes on.

**Not taken.** Putting deadlines off after a stall. No length of grace is enough for every backlog.

**Cost.** One more read at each timeout, and at the end of each hold of a slow response.

**Test.** `Pauses.LoseNoAnswerThatLiesInItsSocket`. The tester's case now replays 800 of 800.
