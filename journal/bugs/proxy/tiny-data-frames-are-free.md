# One address shuts out new clients with DATA frames of one byte

**Found by** a model tester. One address with no credential posted bodies over 200 HTTP/2 connections, one byte in each frame.
A gateway with one shard then refused nearly all new connections of other clients, at under 1% of its cap. The same bodies in full frames did no harm.

**Cause.** `H2Connection::on_data` gives back the frame that a small DATA frame costs, and the time in `feed` is charged to no source.
A connection may take 16 reads in a turn, which is over 50,000 such frames. The shard's work waits, so it takes no new connections.
`is_free` also waives 65,535 such frames for each stream that the gateway resets, so the requests need not be valid.

TLS records of one byte were free too, under HTTP/1.1 and WebSockets as well. Tiny chunks were already charged to their request.

**Fix.** `ReadPace` charges a connection's records and DATA frames to its source, from the first read that has over 100 of them.
Each costs half a microsecond, and every 100 bytes pay for one. The connection is then read only in its source's turns.
They are counted and not timed, so a pause of the machine is blamed on nobody. A hand-over, and the checks for a pipelined or last request, read out of turn.

**Cost.** 40 bytes for each connection. A client that sends tens of thousands of tiny messages in bursts takes turns. It still gets all the spare time.

**Tests.** `tests/faults/test_tiny_data_frames.py` and `Pacing.ReadsTakeTurnsOnlyForBurstsOfTinyPieces`. On two cores, only the case with valid frames fails without the fix.
The senders of tiny records and of malformed requests did no harm there before it either.

**Still unexplained.** On a host that stole 20 to 50% of the processor, the flood of long header lists once got 46 of 60 new clients refused (`costly_to_read`).
We could not repeat that beside ten busy loops on two cores, or with the shards stopped for 35 ms of every 37.
One guess was that slices starve the reading of packets. Letting them rest while packets wait showed no gain, so we dropped it.
