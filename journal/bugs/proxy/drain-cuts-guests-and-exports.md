# A clean stop cut detoured uploads, and downloads that their application paced

**Found by** a model tester. A keyed upload that had taken a detour got 502 when its host stopped, and its key was lost. An export of 20 KB a second was reset.

**Cause.** Only a client's own connection could prolong a drain, and an answer only while it had unacknowledged bytes, which a client that keeps up seldom has.

**Fix.** Guests count as connections do. An answer with a length always counts, since it has an end.

**Still open.** A paced answer without a length [looks like an event stream](event-stream-holds-drain.md), and is cut.

**Tests.** tests/faults/test_drain_transfers.py. The case without a length is expected to fail.
