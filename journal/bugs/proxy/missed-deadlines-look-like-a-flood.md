# A gRPC client whose calls passed their deadlines was closed as a flood

**Found by** a model tester. One channel made 60 calls a second, with a deadline of 0.2 s, to a method that took 1 s. Within 30 s the gateway ended the connection, and a healthy stream with it.

**Cause.** Every stream that ended without a response was charged as a rapid reset: six frames, of the 200 a second that a source has.

**Fix.** A stream that was admitted and lasted 0.1 s costs what an answered one does. The cap already bounds both.

**Passed over.** Admission alone would be a simpler test, but each cancellation can cost a connection to the application. With the wait, one client connection causes no more of them than it could send requests to a method that takes 0.1 s.

**Left.** A client with shorter deadlines is charged as before.

**Test.** `Http2Applications.CallsThatTheirClientAwaitsAndThenCancelsAreNoFlood`.
