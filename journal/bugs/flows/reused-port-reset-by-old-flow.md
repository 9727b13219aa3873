# A reused port was reset when its first segments were reordered

**Found by** a model tester. On a line that reorders, about 40 of 3,200 connections were reset at their first request.

**Cause.** A segment that overtakes the first bears no cookie. One gateway's cookies lie within 2 MB, and a flow accepted acknowledgements 64 KB behind its own, so 3% fitted the closed flow.
The kernel had no socket for them, and its reset was exactly right for the new connection.

**Fix.** A flow that has ended takes only acknowledgements of what is outstanding, and nothing beyond the client's FIN.

**Test.** `OldFlows.AnswerNoSegmentThatOvertookTheFirstOfANewConnection`.
