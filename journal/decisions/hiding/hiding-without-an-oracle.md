# Hiding addresses without answering guesses

## The problem

Applications name themselves in redirects, headers, error pages and `next` links. The obvious cure is to search answers for
the origin's addresses and mask them. But most applications also echo what they are sent, at once ("no such customer: X") or
later (a charge's metadata). An outsider sends a thousand addresses and sees which comes back masked.

Three wishes cannot all hold for one address: it never leaves, nothing else is changed, and a guess learns nothing. Whoever
masks exactly the secret has published a test for it.

## Options

| Option | Fault |
| --- | --- |
| Mask the secret addresses | The oracle above |
| The same, unless the request held the address | A stored echo restores it: one request saves the guesses and the next reads them. So does any encoding that the application undoes. And where a page really leaks, a right guess unmasks it |
| The same, and remember which secrets were ever sent | The memory would have to span every gateway and outlast restarts, and encodings still get round it |
| Mask a pseudo-random set of decoys too | Corrupts answers, and a masked guess still narrows the search |
| Mask only in answers that name few other addresses | Slows the oracle to a few guesses a request, and a real leak in a long list passes |
| Mask every address, secret or not | No oracle, but it damages honest answers |

We first shipped the last, for heads and error pages, and left 2xx bodies alone since it would have ruined them. That was wrong twice.
A 402 lost its customer's address, `Chrome/120.0.0.0` and `Rp 1.000.000.000`, and a 200 gave away the application's address in a link.

## What we do

We asked what a confirmed guess is worth, address by address.

| Address | A confirmed guess | So |
| --- | --- | --- |
| Private | Reaches nothing | Always masked |
| Public, and the application is never told it: a gateway's end of the tunnels | Is the origin, ready to flood | Never masked, so answers do not depend on it. A sighting is logged |
| Public, and the application knows it: its own, its peer's, one of a host that it shares with a gateway, or one in `hidden_addresses` | The same, but a plain leak is likelier than a search by guesses | Masked unless the request held it |

The second row is the hard choice. Masking there would protect the rare application that has learnt the address, and expose every
one that stores a string. The third row keeps a stored echo's oracle, and only a private network for the application removes it.

Bare numbers, hex words and `[10, 20, 1, 23]` used to be masked too. In 2xx bodies they are identifiers and amounts far more
often than leaks, so a number counts only as a URL's host or in a BIG-IP cookie. `10.000.000.040` is an amount: padding counts only if
the first group has it too.

## The search

Every body is now searched. These are rates for the search alone on the JSON of `bench-hiding`, which has an address, a UUID, a date and an
amount in each 300 bytes. The machine was busy, so there are two turns, each the best of 60.

| Search | MB/s |
| --- | --- |
| Try each reader at every byte | 111, 178 |
| 16 bytes at once for a digit before a separator, and readers only there | 593, 890 |
| Also a second separator within reach, which rules out amounts and times. **Kept** | 1,000, 1,680 |
| Also a third | 1,260, 1,670, and a third slower or worse on text without candidates |

Text without candidates reached 3,700 MB/s. We did not search for the secrets' own bytes: there are a dozen spellings of each, and the
time taken would depend on the secret.

A whole 256 KiB answer still passed at only 380 MB/s, slower than the same text in zstd. With the allocator told never to give memory back it was 650 to 840, so
the cost was the buffer that grew by steps. Reserving the stated length gave 680 to 930.

## What went wrong

The search skipped over escapes such as `%20` and `\u0020`, so that their digits would not join the number after them.
The fuzzer, which plants the secret in arbitrary text and requires it gone, broke that within two minutes: `\u` followed
by the address skipped its first digits. Escapes now only mark where a word may begin, and nothing is skipped.

A stream held back its last 128 bytes, which would stall every event. Now only an unfinished word waits, and an event ends in a line
feed. The first version of that released `[HTT` early, so a URL was pointed at the service or only masked depending on how it was cut.
The tests now feed every case byte by byte as well.
