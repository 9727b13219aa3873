# A session ticket held up a newcomer's refusal for 12 s

**Found by** the lab, in `controller-lost` and `rule-failures`, as late refusals.

**How it showed.** After all sites had been away, a client sent its request by an old route, and then its network had no route for up to 12 s. Its 503 came only once it had one again, although the way back to it was open.

**Cause.** The gateway sent a TLS 1.3 session ticket as soon as the handshake was over. The request had crossed it, so only a later packet could acknowledge it. The ticket timed out, TCP's window fell to one segment,
and the refusal, which came 0.6 to 1.5 s later, waited behind the ticket. A slow first answer would wait likewise, also when a flood takes the acknowledgements.

**Fix.** The ticket goes with the first answer. The client's Finished is acknowledged at once, since the ticket used to do that, and a client with Nagle's algorithm would wait 40 ms to send its request.

**Wrong guess.** It looked like a mistake of the judge, which counts time in which no packet of the client can arrive. The judge was right. The first test passed without the fix, since its answer came before the ticket's timeout.

**Cost.** A connection that never gets an answer gets no ticket. One more bare ACK for each handshake. The CPU was not measured.

**Limit.** An answer still waits if earlier bytes are unacknowledged, as behind a pipelined answer, or after TLS 1.2's False Start.

**Tests.** `test_a_newcomer_gets_its_answer_though_nothing_that_it_sends_after_its_request_arrives`, and its neighbour for the acknowledgement.
