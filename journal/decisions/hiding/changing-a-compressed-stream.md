# Changing a compressed stream that has already begun

## The problem

A clean answer must keep its exact bytes, an event stream must not be held, and an address in the thousandth event must not leave. When
the head goes out, nobody knows which kind of answer it is.

## Options

| Option | Fault |
| --- | --- |
| Offer the application only gzip, hold the page, and replace what cannot be read (the first design) | Changed `Accept-Encoding`, lost long error pages, and could never cover streams |
| Always decode a stream, or compress it anew | Every clean stream changes, and compressing costs more than all the rest |
| Pass the bytes, and cut the connection at an address | Loses the rest of the answer |
| Pass whole blocks once their text is clean, and at an address go on from the last one with blocks of our own | **Chosen** |

All three formats have blocks that are stored as they are, so going on needs no compressor: only the place of the seam and the running checksum.

| Coding | The seam | The catch |
| --- | --- | --- |
| gzip, deflate | `inflate` with `Z_BLOCK` stops there | It may lie within a byte. That byte is held back, and an empty stored block fills it up |
| zstd | Block headers state their size | A frame may have stated its length, so masks are then padded. Its checksum needs XXH64 |
| br | The library does not say | A sender that flushes ends a block with each write. We guess that, and prove the guess by decoding the stream again with a probe behind it |

To prove every br seam as it passes would take time in the square of the stream's length, so only the one that is used gets proved, and a wrong guess cuts
the answer. A second decoder that lags behind would lift the 1 MiB limit on that proof, but double the cost of every clean answer.

## Holding first

A head that has not left can still be marked, get another length, or become a 502. So an answer is held briefly, and nearly all end within the hold.
The hold is longest where a late address does most harm: a coded body of stated length cannot be spliced at all.

Our first rule let `text/event-stream` skip the hold even with a `Content-Length`. The differential test needed an exception for the padded, unmarked
masks that followed. An answer of known length is no stream, so the rule changed and the exception went.

## Both directions at once

The request used to be sent first and the answer read afterwards, and any head ended the upload. An application that sends its head and then reads
waited for ever. Now every wait, for the application or for the client, also pushes the upload on. The ledger hears of an early answer only when the
upload has ended or stopped, because it may free a key whose request never arrived whole.
