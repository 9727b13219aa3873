# A broken-off upload looked whole to a Node application, and its retry ran again

**Found by** a model tester, before any release had it. A handler ran on 599,884 of 1,000,000 bytes, and then on the retry's whole body.

**Cause.** The fix for [early acceptances](early-acceptance-over-http2-lost-the-body.md) keeps a connection open after a success. A later upload on it that broke off
was ended with RST_STREAM(CANCEL), where 0.4.0 reset the connection. Node gives its handler `end` and no error for that code.

**Fix.** The code is INTERNAL_ERROR, for which Node gives an error, as it does for a reset connection.

Node's compatibility API still says `end` after `aborted`. It did so behind 0.4.0's reset too, so a handler must check `request.aborted`, or use `pipeline` or `for await`.

**Cost.** None.

**Test.** `test_a_batch_that_is_broken_off_behind_a_success_never_looks_whole`.
