# Status is calm while every response stalls behind its head

**Found by** a model tester. The application sent a 200 with a length, and then no body. All 270 payments timed out over 90 s. Status said calm throughout, and at the end showed 100% answered. 0.4.0 also says calm.

**Cause.** A request is *unanswered* only until its response begins. A response that is cut after its client has left is no failure, so it then counts as answered.

**Fix.** A request that holds a key stays unanswered until its response is whole.

**Cost.** A keyed response that takes over 5 s to send shows in status, if its service has little other traffic.

**Test.** `test_status_is_not_calm_while_every_response_stalls`. A stall before the head is noticed.
