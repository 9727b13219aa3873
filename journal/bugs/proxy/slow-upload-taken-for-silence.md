# A slow upload was taken for a silent controller

**Found by** a model tester, in the fix that leaves a frozen controller early. Over 256 kbit/s with a deep queue, `rules sync` failed with "It fell silent", where it used to take 30 s.

**Cause.** curl counts what it has given to the socket, so the upload seemed to stand still. The handshakes that probe the controller waited behind it in the same queue.

**Fix.** Segments that the controller's kernel acknowledges count as a sign of life. Counting the socket's unacknowledged bytes was tried first, but they stand still while a loss is mended.

**Test.** `test_a_write_that_queues_on_a_narrow_link_is_not_taken_for_silence`.
