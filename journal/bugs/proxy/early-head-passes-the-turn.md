# A short request was overtaken if its server sent the response's head first

**Found by** a model tester. A keyed request of 200 KB ran after the small one behind it.

**Cause.** `Exchange::on_head` passes the turn, even if a short body still waits for the server's window.

**Fix.** It is not fixed yet.

**Test.** `test_a_request_whose_server_sends_its_head_first_is_not_overtaken` in `tests/faults/test_http2_overtaking.py` is expected to fail.
