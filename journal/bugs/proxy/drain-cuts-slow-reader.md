# A drain cut the answer of a payment that ran

**Found by** a model tester. A client on a 128 kbit/s line was reset before the end of 400 KB.

**Cause.** A connection counted as closed 10 s after its answer had entered the socket. The last stage also ended after `application_timeout_s`, whatever was moving.

**Fix.** A connection lasts until its client has acknowledged everything, or has taken nothing for 75 s. Transfers prolong the last stage, until the drain is 11 minutes old.

**Cost.** A slow client can hold a drain for 11 minutes, as a talkative one already could.

**Test.** tests/faults/test_slow_clients.py: `a_drain_waits_until_a_slow_reader_has_its_answer`.
