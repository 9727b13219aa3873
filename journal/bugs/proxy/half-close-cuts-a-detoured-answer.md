# A detoured answer was cut after 5 s of silence if its client had half-closed

**Found by** a model tester, by reading. A test then showed it: an export that paused for 7 s arrived without its end.

**Cause.** An event stream may be silent for an hour, so one whose client has closed is given only 5 s. The code knew a stream by that long patience. A detour's home has it for every answer, since it leaves the timing to the host.

**Fix.** The short wait now applies only if the answer's head says that it is a stream.

**Test.** tests/faults/test_detoured_answers.py.
