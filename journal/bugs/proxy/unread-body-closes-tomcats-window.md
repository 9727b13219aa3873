# At Tomcat, one client's unread body stranded another's payment

**Found by** a model tester. A body of 65,535 bytes got 403 unread. The next payment on that connection waited 20 s, never ran, and was a lost outcome.

**Cause.** Tomcat never gives back the connection's window for such a body. The pool did not look at the window.

**Fix.** A connection takes another request only while 16 KiB of its window are open. More would close sound connections, since nghttp2 opens a window only once half of it is used.

**Test.** `Http2Steps.NoRequestFollowsABodyThatLeftTheWindowClosed`. The tester's case passes.
