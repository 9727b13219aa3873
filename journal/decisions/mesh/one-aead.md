# One cipher class for the mesh and for TLS records

## The problem

A request is sealed or opened about 25 times: each tunnel and ledger datagram at both ends, and its two TLS records. Profiles of every thread that
touches the mesh showed `strcmp` at 1 to 3%. OpenSSL 3.0 passes a nonce's length and a tag as named parameters, and looks each name up on each call.

## Options

| Option | Outcome |
| --- | --- |
| libsodium's AES-GCM | Better only for short packets or cold keys, and it has no AES-128, which TLS clients prefer |
| OpenSSL's `CRYPTO_gcm128_*` | Not built. The AES-NI block functions that it needs are not exported |
| **Debian's `libipsec-mb`** | Chosen. A call is a plain function, and it has VAES code, which OpenSSL 3.0 lacks |

Nanoseconds to seal, through `mesh::Cipher` and `proxy::CipherSuite`, on a busy Xeon virtual machine with VAES. Old and new ran in turn, three times each.
A record's figure includes expanding its key, since a connection keeps only the key itself.

| | Bytes | OpenSSL 3.0 | `identity::Aead` |
| --- | --- | --- | --- |
| Mesh | 64 | 563 to 605 | 88 to 95 |
| | 700 | 953 to 1,002 | 147 to 174 |
| | 1,400 | 1,217 to 1,242 | 254 to 282 |
| Record, AES-128-GCM | 600 | 1,061 to 1,105 | 315 to 373 |
| | 16,384 | 6,566 to 6,747 | 2,012 to 2,237 |
| Record, AES-256-GCM | 600 | 922 to 1,163 | 402 to 419 |
| Record, ChaCha20-Poly1305 | 600 | 1,745 to 1,798 | 775 to 827 |
| | 16,384 | 8,615 to 8,778 | 7,043 to 7,749 |

## The price

Debian builds the library without its emulation of AES-NI, so a node now refuses to start on a processor that lacks it, such as QEMU's default model.
The bytes on the wire are the same, and a test compares them with OpenSSL's at every length up to 2,100 and a sample beyond.
