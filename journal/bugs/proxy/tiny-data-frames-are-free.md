# One address shuts out new clients with DATA frames of one byte

**Found by** a model tester. One address with no credential posted bodies over 200 HTTP/2 connections, one byte in each frame.
A gateway with one shard then refused nearly all new connections of other clients, at under 1% of its cap. The same bodies in full frames did no harm.

**Cause.** `H2Connection::on_data` gives back the frame that a small DATA frame costs, and the time in `feed` is charged to no source.
A connection may take 16 reads in a turn, which is over 50,000 such frames. The shard's work waits, so it takes no new connections.
`is_free` also waives 65,535 such frames for each stream that the gateway resets, so the requests need not be valid.

**Not fixed.** Tiny chunks of HTTP/1.1 are charged to their source, and these frames could be too.

**Test.** `test_bodies_in_frames_of_one_byte_shut_nobody_out`.
