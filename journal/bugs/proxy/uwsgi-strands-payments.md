# Servers that close without saying so stranded payments

**Found by** a model tester.

**How it showed.** uWSGI closes after every answer, and uvicorn after an exception. Up to 12 payments in 4,700 never ran, got 502, and had their keys lost.

**Cause.** A connection was reused in the moment between the answer and the close.

**Fix.** None is reused after a 5xx. None is reused at all until the server has left one open for 0.2 s, and finding one closed takes that trust away again.

A rest before every first reuse would be simpler, but a long one multiplies the connections and a short one misses a slow close.

**Cost.** A connection for each request during those 0.2 s: after a start or a close by the server. [At first it was dearer](trial-pins-a-servers-processes.md).

**Test.** `Pools.AServerThatClosesSoonAfterEachAnswerStrandsNoRequest` and `NoneIsReusedAfterAServersFailure`.
