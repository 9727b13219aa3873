# A short request was overtaken if its server sent the response's head first

**Found by** a model tester. A keyed request of 200 KB ran after the small one behind it.

**Cause.** `Exchange::on_head` passes the turn, even if a short body still waits for the server's window.

**Fix.** Only `Call` passes the turn. Behind an early success it waits until all of the request is confirmed, or the server takes no more.
A detour's host cannot send a 100 behind a final head, so it says this in a field of the pipe's frames. Without that field, as from 0.4.0, the home goes by the heads.

**Test.** `test_a_request_whose_server_sends_its_head_first_is_not_overtaken`.
