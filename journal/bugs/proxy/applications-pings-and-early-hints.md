# An HTTP/2 application's PINGs and confirmations went unheard

**Found by** a model tester, in two ways.

- While a client paused, its server's keepalive got no answer, and the response was cut. The socket was read only when the client wanted more. It is now read at every event, within the stream's window.
- After a 103, a request was never confirmed, and the next got `out_of_turn`. Any head hid the PING's acknowledgement. Now only the final one does.

**Cost.** None.

**Tests.** `test_a_servers_keepalive_is_answered_while_the_client_pauses` and `test_early_hints_do_not_keep_a_request_from_being_confirmed`.
