# Event streams that their clients had closed kept their places for an hour

**Found by** a model tester: after thirty users had each opened and closed a stream, every GET got `gateway_busy`.

**Cause.** Only a reset was taken for the client's leaving. A close draws one only when something is sent, and the stream was silent.

**Fix.** Once its client has closed, a stream may be silent for 5 s. TCP keep-alive would not do: the client's kernel answers it for another minute.

**Cost.** A client that half-closes, and goes on reading, loses a stream that pauses for that long. It sees the cut.

**Test.** `test_streams_that_their_clients_closed_give_up_their_places`.
