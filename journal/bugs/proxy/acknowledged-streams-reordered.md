# Streams were read out of order under count_on_ack

**Problem.** With `count_on_ack`, TCP's acknowledgement gave the next stream its turn. A host acknowledges what its frozen server has not read, and the server can then read its connections in any order.

| Option | Result |
| --- | --- |
| Wait for each response | Not built. Streams behind a slow request would get `out_of_turn` |
| Pipeline them on one connection to the application | Not built. They would not run side by side, and a detour could still overtake |
| **Let no acknowledgement give a turn** | Chosen. `init` refuses `http2` without `application_http2` or `expect_continue`. Neither `http2` nor `count_on_ack` had been released |

The refusal alone was not enough, since `count_on_ack` also gave turns beside `expect_continue`. There it now only frees permits, and the code that watched for a head's acknowledgement is gone.
