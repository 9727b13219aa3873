# `make test` ran none of the fault tests of HTTP/2 and IPv6

**How it showed.** A search of CTest's list for `http2` found no fault test. All 55 of the two features had only ever been run by hand.

**Cause.** The pattern that reads pytest's listing allowed only letters and underscores in a file's name.

**Fix.** It takes any name. CTest and pytest now count the same number of tests.
