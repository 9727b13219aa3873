# A stream overtook an upload

**Found by** a model tester, whose record showed later streams arriving up to 2.5 s before a request with a body over 256 KiB, also across detours.

**Cause.** A long request gave up its turn before its head was even written, because every early confirmation spoke only of a whole request. The next stream used another connection, so one lost packet let it pass.

| Option | Outcome |
| --- | --- |
| Wait for the whole request's confirmation | Rejected. An open gRPC stream would get every later call refused |
| Always take the TCP acknowledgement of the head | Rejected. A frozen server's host acknowledges too, and only `count_on_ack` accepts that |
| Show a PING behind the head as a 100, as the PING behind a request is | Rejected. A 100 frees the permit once the host has all of the body, which the server may not have read |
| A proof of the head alone, by the service's own setting, that passes the turn and frees no permit | Kept |

**Fix.** `Call::on_placed` is now the one signal that passes a turn before the response. A detour's host already reported that to the home.
A stream costs a second PING. gRPC's server bears two between responses, which ten streams in a row confirm.

Two needless refusals went with it. Streams behind a body that was still coming got 503 after 1.5 s, which now count from its last byte.
And a 100 that came before the end of a short body had arrived left them waiting for the response.

**Under load.** `tests/independent/versions/run.py shares 2 260` found no swap in 4,289 pairs of streams with `application_http2`, and none in 11,644 with `expect_continue`.
With `count_on_ack` it found 65 in 9,988. None was behind an upload, and each came as a frozen server woke. An acknowledgement cannot show a freeze, so that stays a known issue.

**A mistake on the way.** The first version asked the stream for that proof after a whole response had given it back to the pool, which may destroy it. That crashed a shard in 4 of 9 repeats of one fault test, and in none of the runs under load.

**Left as it is.** A long request that its client breaks off before its head is confirmed holds nobody back. Otherwise a gRPC stream that is cancelled at once would end its channel.

**Tests.** `test_no_stream_overtakes_an_upload_whose_packets_are_lost` and the two after it in `tests/faults/test_http2.py`, and `Http2.ARequestWaitsBehindABodyForAsLongAsThatKeepsComing`.
