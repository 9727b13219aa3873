# An application on a gateway's host could show its public address

**Found in** the list of known limits. It was a documented limit of 0.2.0: a gateway's public address was left unmasked unless listed.

**Cause.** The rule assumed that no application is told that address. One on the same host only has to ask the kernel.

**Fix.** If an application's address is loopback or on one of the gateway's interfaces, all public addresses of that host, and the gateway's own in
mesh.toml, count as known to applications. The host's other private addresses do not: a bridge's 172.17.0.1 is as likely a customer's.

**Cost.** Such an address can now be found by storing guesses, like an application's public one. See hiding-without-an-oracle.md.

**Test.** tests/faults/test_hidden_addresses.py: `the_public_addresses_of_a_host_are_hidden_if_an_application_shares_it`.
