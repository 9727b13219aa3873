# The upgrade from 0.3.0 lost the stored responses of clients that send `grpc-trace-bin`

**Found by** a model tester. 20 of 20 identical retries got 409 `key_in_use`. Nothing ran twice. A client's own `Seawall-Request-Id` did the same.

**Cause.** Four names joined the built-in varying headers, and `earlier_digests` covers only a service's own.

**Fix.** A request with any of the four also offers the digest that includes them, with the client's own request id in place of the gateway's. It costs those requests one more digest.

**Test.** `EarlierDigests.CoverTheFieldsThatAReleaseHasMadeVarying`.
