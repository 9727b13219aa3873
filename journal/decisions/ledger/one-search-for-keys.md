# One search for a request's key

This widens [the search for names that move](names-that-move.md), which needed a common endpoint.

## Options

| Option | Outcome |
| --- | --- |
| Hash a key without its service | Not built. Each service is promised keys of its own |
| Hash the host instead | Not built. A retry under an alias would run, and stored keys would still need a search |
| Have `init` ask for `former_name` in more cases | Not built. A service has one former name, and a step can be skipped |
| Seek in every recorded use that could take the host | Chosen. No hash and no stored key changes |

## The rule

`scopes_of` lists a request's scopes, for claims, `show` and `resolve` alike. It skips a recorded use only if its service still takes the host on the same port, and nothing links the two services.

A name can get its own service at a new address while the default stays as it was. So the default claims such a name's keys for the service that lists it, and its use has a digest of those services.
Adding one therefore ends the default's old use, which is then searched for a retention. Only stray requests at the default pay for two claims.

## What the seeded test changed

`RandomEdits` broke the first design three times.

- A name moved while the port changed, and its old service passed for having kept it. Now a service keeps a host only on the same port.
- Scopes on another port were only read, so a gateway that had not reloaded missed new keys. Now the newer use claims in the older.
- Two edits gave a new host to two services while no controller led. Now a host that no recorded use takes gets 503 until the edit is recorded.

## Cost

- For a retention after a service goes or changes its port, others that could take its hosts make one more look-up for each key.
- Until 1/32 of a retention after the last reload they claim there too, and equal keys clash. Later a key clashes only if the host or the content is equal as well.
- The keyed requests of a wholly new host need a controller once.

## Left

Both are now closed, by [reading other defaults](../../bugs/ledger/dns-move-misses-its-keys.md) and by [footprints](../../bugs/ledger/certificates-keys-cannot-be-found.md).

Nothing shows a move in DNS between two default services that both stay. Nor is a key found if one edit renames a default service, moves it and drops its `client_ca`, and the step with `former_client_ca` is then skipped.
Refusing there would stop all payments whenever an unrelated service with certificates is removed.

Three ways to close the second were weighed by reading the code, and none was built.

- Search the old scope. Its keys are hashed with the certificate's names, and a service without `client_ca` asks for no certificate.
- Refuse only if the new service appeared as the old one went. The record has no date for a use's start, and replacing a service by an unrelated one looks the same.
- Have `init` keep `former_client_ca` until it has been deployed. It does not see what gateways have loaded.
