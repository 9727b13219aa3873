# A long JSON batch that ended in a newline was paid twice

**Found by** a model tester, at a plain Go server. The client died before its last chunk, and retried.

**Cause.** `Call::take_tail` held back one byte, here the newline. The application had the whole JSON value and paid, while the gateway freed the key.

**Fix.** The last 256 bytes that have arrived of a keyed body wait for its end, and so do up to 16 KiB of blanks or zeros behind them. That covers blank lines, checksums, a last boundary and the padding of tar. They may lie in the first 256 KiB, since the content can end there.

**Failed try.** A flat 16 KiB. It failed five tests whose application answers a stalled upload by what it has received.

**Left.** An application that acts on each row as it arrives, which the manual forbids.

**Cost.** A long keyed body is copied once more.

**Test.** `test_a_batch_is_paid_once_if_its_client_dies_before_the_last_chunk` in `tests/faults/test_cut_json_batches.py`.
