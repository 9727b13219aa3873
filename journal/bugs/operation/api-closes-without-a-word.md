# The API closed without an answer on bad input

**Found by** a model tester. A head over 8 KiB, a space in the target, and a list over 60 MiB piped into curl each got a closed connection.

**Cause.** Only one of the parser's errors had an answer, and only while the head was read.

**Fix.** `refusal_for` maps every error of the parser to 431, 413 or 400. After a refusal the server reads on for up to 5 s,
since closing with input unread sends a reset that can overtake the answer.

**Cost.** A refused connection keeps its place for up to 5 s.

**Test.** tests/faults/test_api_bounds.py: `bad_input_gets_its_own_status`.
