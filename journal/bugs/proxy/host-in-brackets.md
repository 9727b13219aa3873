# A `Host` in square brackets got past `client_ca`

**Found by** a model tester. `Host: [merchants.example]` went to the public default service. Caddy took the brackets off, as Go's `net.SplitHostPort` does, and served the guarded name.

**Cause.** The check of the authority allowed brackets and colons anywhere.

**Fix.** An authority is a name or a bracketed IPv6 address, and at most a port of digits. Anything else gets 400. That also closes `a:.b` and a name with two final dots.

**Test.** `AHostIsANameOrAnAddressAndAPort`.
