# Hiding withholds what it cannot search, and its list of formats is frozen

**Problem.** In 0.3.0 an origin's address still left in bare zlib, a PDF's hex strings, zstd with a window over 128 MiB, Avro without its type, and a range that began
past 32 MiB of an archive. Hiding also did damage: a mask broke a PNG's checksum, and a list's page was cut to 25 bytes. Every earlier fix had added a format or a guess,
and a model tester had then found the next.

**Decision.** What is recognised and cannot be searched, or reads in two ways, is withheld. No more formats will be added, and [the manual](../../../docs/reference/hiding.md#formats) lists them.
The defence that does not depend on the list is an application with no reachable address, so `seawall init` refuses a public one that `public_applications` does not name.
Only `init` checks that, so an installed profile still loads. Documentation ranges count as public, as they do for masks.
`init` cannot know what a host name will resolve to, so the gateway leaves a name's public addresses out. Refusing the whole answer would let a stray AAAA record stop a service.

## Checksums

| Option | Result |
| --- | --- |
| List the formats that have one | Never complete: tar, Ogg, Parquet and any home-made record are next |
| Edit only declared formats that have none | Built first. It cut every binary WebSocket that named an address, since a message has no type, and withheld a CSV in UTF-16 that was served as Excel's |
| That, and also bytes that parse as protobuf to their end, or begin as UTF-16. **Kept** | Below |

A PNG, a stored ZIP entry, an Avro file or a PDF's signature forbids edits whatever the type says.

**Cost.** MessagePack or CBOR that names an address in a WebSocket, or without its type, was masked and is now withheld. A short record can parse as protobuf by chance, as one of our own
samples of Thrift did, and is then masked. A JWT was at first still masked, lest a cookie cost a payment its answer; it is [now withheld too](../../bugs/hiding/address-in-base64.md).

## Far ranges

| Option | Cost |
| --- | --- |
| Withhold a far piece that is not text | No large ZIP or video can be resumed, and text may be an archive in base64 |
| Answer with the whole body | No large download can be resumed |
| Always search from the start | A short request draws a file of any size from the application |
| That, but only eight at a worker may be skipping over 32 MiB, and the rest get the whole body. **Kept** | An attacker can keep eight such reads going at each worker. A download in many pieces takes quadratic time. A server that shortens ranges gives 502 past its first piece, now also past 32 MiB |

Only the last was built; [far-ranges-remember-what-was-clean.md](far-ranges-remember-what-was-clean.md) has since lowered its cost. It also lets a coded download be resumed anywhere and a long file's end come alone, and it removed the reading of protobuf from the middle.
A `Content-Range` without a unit counts bytes only if the body's length shows it; the guess by `Content-Type` is gone.

## Bare zlib and zstd

zlib's header is two bytes, which random data hold about every 2.5 KB. So a stream that breaks within 512 bytes is taken for chance, and the search goes back to its second byte,
lest it swallow a true header. A PNG's pixels are not unpacked. Broken zstd or xz is withheld only at the start of a file: elsewhere, four bytes of magic turn up by chance once in 4 GB of video.
An archive's zstd window may now be 2 GiB, since only the pages that text fills take memory.

## Measured

Against 0.3.0, on a busy machine.

| What | Before | After |
| --- | --- | --- |
| Instructions for a body of 600 B of JSON, by callgrind | 36,200 | 30,300 |
| For 20,000 charges in JSON | 256 million | 216 million |
| Clean files withheld or changed, of 1,620 images, fonts, PDFs, archives and programs that were installed there | 0 | 0 |
| 8 PDFs, one run | 21 MB/s | 13 MB/s |
| 400 small PNGs, one run | 82 MB/s | 38 MB/s |

JSON gains because a pair of bytes now selects one group of magics, and the "st" of a PDF's streams counts only within a PDF. The hope that the code would shrink was wrong:
the reader of a PDF's strings and the search for zlib are longer than the guesses that went.

**Left.** `huge_empty_disk` and `Archives.PassIfAHeaderNeverEnds` are this rule at work. `does_not_cut_the_applications_answer` and `shortens_ranges` need a second request to the application.

**Tests.** In tests/faults: `bears_no_mask`, `lists_page`, `only_a_few_ranges` and `refuses_a_public_application`, which all fail on 0.3.0. `Archives.*` and `Ranges.*`.
