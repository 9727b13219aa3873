# Stuck handlers at a silent application use up its cap

Open. Found by a model tester. A request that times out with no 100 keeps its permit until the application speaks or closes. After 40
handlers that never ended, an origin with a cap of 40 refused everything; release 0.2.0 went on serving. A time limit would let a frozen process
wake to requests over the cap, and [the cap wins](proof-that-a-request-was-read.md). `seawall_cap_unread` shows the loss, and a server that says 100 avoids it.
`test_stuck_handlers_of_a_silent_application_do_not_shut_its_origin` is expected to fail.
