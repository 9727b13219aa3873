# Revocation, several certificates, and the name in a health check

Three faults shared a cause: the gateway read the first thing that it understood in a PEM file, skipped the rest, and `check` said nothing.

## Revocation lists

A client whose certificate was on a list in `client_ca` got 200.

| Option | Why not, or why |
| --- | --- |
| OpenSSL's `CRL_CHECK_ALL` | It wants a current list from every authority in the chain. A file with no list, or a list an hour late, would refuse every client |
| The same, forgiving those two errors | It still picks one list for each issuer, so with two in the file it misses the other's entries |
| Look each certificate up in every list of its issuer | Chosen. The file is the operator's, so a list needs no signature check, and an old one still counts. `check` warns when one is due |

A handshake is not the only way in. A reload already replaces the ticket keys, but a connection may idle for an hour and stay for ever.
So the first request after a reload verifies the client again. A resumed session has only the client's own certificate and not the
intermediates that it once sent, which would have cut off honest clients at each reload. Turning resumption off for such services costs
every handshake, so the intermediates now ride in the ticket.

## Several certificates

Keys are paired with certificates by their public key, and chains are found by issuer, so the order of a file no longer matters. A
certificate that could never be shown is an error.

## The health check's Host

It was the service's address, which an application that checks `Host` refuses, and then every client was refused too. The certificate's first name is the
obvious repair, but that is often the bare domain or a wildcard. So the names are tried in turn until one passes. With only a wildcard none can, and
400, 403 or 421 then counts as alive, unless some name has given a 5xx. We first stopped turning at a 5xx, which would stick at a
proxy that gives 503 for unknown names.
