# A key ran twice if the server's HTTP/2 window was closed

**Found by** a model tester. A handler acted on the URL alone and answered 402. Behind Tomcat, up to 15 of 30 retries ran again.

**Cause.** Only bytes of the body counted as sent until all of it was framed. With none sent, the response was taken to be about the idle connection.

**Fix.** Over HTTP/2, a response on a request's stream shows that the request has arrived.

**Test.** `AnAnswerToAHeadWhoseBodyFoundNoWindowIsStored`.
