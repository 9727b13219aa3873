# The usual TLS handshake, without OpenSSL's session

## The problem

With a new connection for every 23 requests, `Handshake::advance` was 18% of a shard, or about 650 µs a handshake with cold caches. Making the key share and signing were a quarter of that.
Much of the rest was OpenSSL 3.0 finding algorithms by name, taking locks, and printing secrets for its key log. Losing an origin sends 1.3 million handshakes to the others.

## Options

| Option | A handshake | Why not, or why |
| --- | --- | --- |
| OpenSSL 3.5 | About a fifth less | Debian 12 has 3.0 |
| Debian's wolfSSL | More | |
| BoringSSL | About 0.6 times | [Its symbols clash with OpenSSL's](tls-records.md) |
| No ticket | 428 µs, against 467 | Clients could not resume |
| Our own messages and key schedule over the libraries' arithmetic | 235 µs | Built, and kept out of the product |

The last two rows are from one run of `experiment-library-records`, whose variants take turns, on a busy Intel Xeon virtual machine. The others are from earlier probes on another machine.

A TLS 1.3 server does very little if it may leave every unusual hello to OpenSSL: it answers one message, and then compares 36 bytes that it already knows.
With that, a shard at 3,500 keyed requests a second took 132 µs for each, against 144, in one pair of runs. curl, GnuTLS, Node.js and Java connected with P-256 and RSA keys, and the three that tried resumed.

## Why OpenSSL still makes every handshake

It would be a second handshake beside the library's, some 600 lines that guard a payments API and that no cryptographer has read. A twelfth of a shard does not pay for that.
`experiments/quick_handshake` has it as a patch, with its tests.

## What is left of the quick one

About 60% is libsodium's two multiplications, at some 70 µs each here, and 20% the signature. We had expected the one by the base point to take a third of the other, and it does not.
OpenSSL's own X25519 would have to be reached through its key objects, and was not tried. Using a key share twice would weaken forward secrecy.

## What could go wrong with it

- **A client's certificate is skipped.** A service with `client_ca` gets no `Signer`, so none of this runs for it. A ticket that holds a certificate is not resumed here.
- **Two forms of ticket.** A form of our own would save about 10 µs, but a client whose next hello differs would lose its session. So the session is OpenSSL's encoding, under the same keys.
  That also tests our key schedule, since each side must accept the other's binders.
- **A laxer parser.** Anything malformed in what we read goes to OpenSSL, which sends the alert. We do not look into extensions that we ignore, so a hello that is malformed only there is now answered.
- **Mistakes of our own.** The tests change every byte of a resuming hello, replay a hello, and send wrong, short, long and unencrypted Finished messages under the client's real keys. The fuzzer of hellos runs both kinds.
  No cryptographer has reviewed this code.

## Within OpenSSL's interface

The profile shows little that a caller can remove, and none of it was built. The key log's `sprintf` is 1.1% of a shard, but it is the only way to get the secrets. The lookups by name are inside libssl.
