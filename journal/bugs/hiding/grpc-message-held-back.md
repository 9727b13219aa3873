# A gRPC message that ended in an id waited for the next

**Found by** a model tester. A whole message reached the client 20 s late.

**Cause.** A word with a digit waits for its next byte, and the search knew nothing of messages.

**Fix.** The text ends with each message of gRPC and Connect.

**Cost.** None.

**Test.** `Bodies.AWholeMessageDoesNotWaitForTheNext`.
