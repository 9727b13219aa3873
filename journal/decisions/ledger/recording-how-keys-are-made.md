# Recording how keys are made

`init` sees only its last run. It cannot know what gateways hold, or when they took it up. So the roster, which reaches every gateway ahead of any
vote, records each combination of secret, service, address and scopes that was in use within a retention. Any two for the same clients must share a
scope.

A gateway goes ahead unless its own conflicts with the record. Waiting to be entered would have made a reload depend on the controllers, and an
upgrade on their order. The price is that two different changes, made while no controller leads, are compared only with the record and not with each
other.

An entry ages only while the ledger runs, as keys do. Its age is written to the roster in 32 steps, so a change of leader delays it by less than one.

Gossip between the gateways was rejected: it cannot say which of two conflicting settings came first.

A wholly new set of nodes has no record, and 0.1.0 reads none. Neither case can be detected.
