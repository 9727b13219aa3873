# With the operator's clock ahead, an old export freed a charged payment

**Found by** a model tester, by reading.

**Cause.** The file's time was compared with a request's end by a gateway's clock.

**Fix.** The gateway says how long ago the request ended, and the command counts back from its own clock when the answer arrives, which errs late. A file of keys for `not-run` is held to the same time.

**Left.** A file server or `scp -p` can give a file the time of a third clock.

**Test.** `test_an_old_export_frees_nothing_when_the_operators_clock_is_ahead`.
