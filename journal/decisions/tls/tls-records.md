# Keeping only keys after a TLS handshake

## The problem

An idle connection took 19 KB, and 15 KB of that was OpenSSL's session, with its buffers already released. At 1.3 million connections
that is 20 GB. It cost time too: a connection asks once in 13 s, so each request walked a dozen cold objects to reach two keys.

## Options

The server's side, in memory, on a busy AMD EPYC virtual machine whose speed drifts by up to half. Rows of one table were measured side by side.

| Library | Full handshake, X25519 and P-256 | A request over 100,000 sessions | Idle session |
| --- | --- | --- | --- |
| OpenSSL 3.0.19 | 390 µs; 345 resumed | 5.9 µs | 15.0 KB |
| Debian's BoringSSL | 227 µs | 3.4 µs | 4.3 KB |
| OpenSSL's AES-GCM alone, keyed afresh for each record | | 1.8 µs | |

| Option | Why not, or why |
| --- | --- |
| BoringSSL | The best handshake. But Debian's is a snapshot from Android 13, and its symbols are OpenSSL's, which the mesh and libcurl need in the same process |
| GnuTLS | It gives out its keys properly. Its X25519 alone took 135 µs a handshake in Nettle 3.8, against about 100 in OpenSSL, so it was not built |
| Kernel TLS | This kernel has none, so it was not measured. It needs the same export of keys, leaves KeyUpdate and alerts to us anyway, and ties a connection to a kernel socket |
| Free the session, and frame records ourselves | Chosen. The handshake, the ciphers and HMAC stay in OpenSSL. What is ours is about 250 lines that hold no buffer |

## What each change gained

`experiment-library-records` keeps the losing design, and runs all variants by turns over 10,000 sessions each.

| | Handshake | A request of 600 B and its answer |
| --- | --- | --- |
| OpenSSL's session | 270 µs | 8.2 µs |
| Keys only | 281 µs | 2.6 µs |
| And AES-128 preferred, for its SHA-256 | 256 µs | 2.5 µs |
| And no ticket, which was not adopted | 238 µs | 2.5 µs |

An idle connection went from 14,800 B to 1,400 B in the gateway. The kernel's 4,000 B are now most of it.

Keys only makes a handshake dearer. OpenSSL 3.0 gives out TLS 1.3's secrets only through its key log, which it writes with one `sprintf` a byte.

## What is left of a handshake

Half is curve arithmetic: about 60 µs to make an X25519 key, 42 to use it, and 25 to sign. Making the key is the dearer because OpenSSL 3.0 does it
with 32-bit limbs. A provider of our own over libsodium might save 40 µs; it was not built, since it would put our code inside the handshake. Using one
key for many handshakes would weaken forward secrecy. The other half is spread over OpenSSL's lookups, locks and allocations, with no function above 2%.

So nginx, which uses the same library, pays nearly the same for a handshake, and the tunnel comes on top. A newer library is the way to close that gap.

## What could go wrong

- **A nonce used twice.** Finished in TLS 1.2, and tickets in TLS 1.3, are already sent under the traffic keys, and OpenSSL does not tell its sequence numbers.
  To assume one record would fail for a long ticket and a client that asks for small fragments. So a callback counts record headers since the keys changed.
- **Bytes left inside the session.** Read-ahead is off and it reads from memory, so it never takes more than the client's Finished.
- **An alert too early.** We open every record that has arrived, where OpenSSL opened one at a time. A bad record behind a good request would have
  cut off that request's answer. The alert now waits until the reader gets that far.
- **Differences from the library.** One test sends some 25 kinds of odd but authentic records to both, in each version, cipher and role. It found one: a record padded just
  beyond 2¹⁴ + 1 bytes, which RFC 8446 forbids to send and OpenSSL accepts. We now accept it too, so that no client that worked stops working.
- **A fuzzer that sees too little.** The first one only checked that no data was made up, and never padded, changed or answered a record. It now also demands that an honest
  peer loses nothing. Its 20 s run caught five of six faults that were planted in the layer. The sixth, a looser check of a short record, changes only which alert is sent.
- **A name that goes missing.** When TLS 1.2 resumes, `SSL_get_servername` gives the session's name, and ours store none. At an address with several names, the check
  after a handshake then closed the connection. The name now comes from the hello.

## Tickets across gateways

| Option | Why not, or why |
| --- | --- |
| Derive the key from the service's private key and the date | It needs no message. But that file would then decrypt recorded TLS 1.2 sessions, and forge a ticket for any client certificate |
| One key for the mesh, from the controllers | They would hold a secret that opens TLS traffic, and it would be on disk |
| Each gateway seals with a random key of its own, and tells it to the others | Chosen. Nothing has to be agreed, and nothing is stored |

A reload used to end all tickets, which is what made a revocation take effect. Now a ticket may come from a gateway that has not reloaded, so a resumed
client's certificate is verified again. If it fails the client gets a full handshake, in which it can show a renewed one.
