# Hiding addresses: bugs

These fall on two sides. An address passed in an encoding that was not searched, or the search damaged or held up a harmless response.

- [One address made every payment late by abandoning keyed exports](abandoned-exports-are-free.md)
- [An address after a digit and a dot leaked](address-after-digit-and-dot.md)
- [An origin's address left in archives](address-in-an-archive.md)
- [An address passed in base64](address-in-base64.md)
- [An origin's address left in xz and bzip2 files](address-in-xz-or-bzip2.md)
- [An address passed beside some neighbours](addresses-beside-rare-neighbours.md)
- [An archive passed behind one that was cut short](archive-behind-a-cut-one.md)
- [An archive passed in a stream of gRPC messages](archive-in-grpc-messages.md)
- [An address in an archive could be read in ranges](archive-read-in-ranges.md)
- [An address left in archives that lay within other forms](archives-within-other-forms.md)
- [A harmless archive in base64 did not arrive if it needed no padding](bare-base64-is-searched-again.md)
- [A small gRPC answer took 1.3 GB](base64-message-fills-memory.md)
- [An address passed in base64 as XML, HTML and YAML write it](base64-with-entities.md)
- [A neighbouring byte in CBOR, Avro, Thrift or MessagePack let an address out, or was overwritten](binary-lengths-read-as-digits.md)
- [Decoders' windows were not counted](br-streams-fill-memory.md)
- [A byte beside a string let an address out, or was overwritten](byte-beside-a-string.md)
- [The search of archives cut clean downloads](clean-archives-are-cut.md)
- [A WebSocket's close code hid an address](close-code-as-a-digit.md)
- [An address passed in the reason for closing a WebSocket](close-code-reads-as-a-digit.md)
- [Some coded bodies passed unsearched](coded-bodies-pass-unsearched.md)
- [Ranges leaked addresses, and did not fit their bodies](coded-range-is-withheld.md)
- [Compressed bytes were masked as text](compressed-bytes-masked.md)
- [Compressed gRPC messages were searched in one step](compressed-messages-in-one-step.md)
- [A WebSocket's control frames waited behind a fragment](control-frame-waits.md)
- [An address passed in base64 or UTF-16 within base64](encodings-within-base64.md)
- [An event was held back because its text began like zlib](event-taken-for-zlib.md)
- [A long deflate block was cut](fast-gzip-download-is-cut.md)
- [A flushed br stream was cut](flushed-br-is-cut.md)
- [An address passed in base64 that a calendar had folded](folded-base64.md)
- [Masking broke the framing of Connect and gRPC-Web JSON](framed-json-loses-its-lengths.md)
- [A gRPC message that ended in an id waited for the next](grpc-message-held-back.md)
- [A message of a grpc-web-text stream waited for the next](grpc-web-text-waits.md)
- [A guessed edge let an address out, or spoiled a similar one](guessed-edges-leak.md)
- [An address that came after the start was never hidden](inner-address-after-start.md)
- [IPv6 with escaped colons leaked](ipv6-escaped-colons.md)
- [Beside an application at ::1, tokens with 0--1 were rewritten](ipv6-loopback-damages-tokens.md)
- [A late address cut a long compressed answer](late-address-cuts-coded-answer.md)
- [An address passed under layers of base64 and UTF-16](layers-of-base64.md)
- [A long Host multiplied an answer](long-host-multiplies-answer.md)
- [A site that peered from its loopback sent the gateways' addresses to its provider](loopback-session-lifts-the-backhaul-guard.md)
- [A widened range left uncut](loose-range-leaves-uncut.md)
- [A lost inner link made the outside address guessable](lost-link-makes-outside-address-guessable.md)
- [A mask spoilt an uncompressed ZIP entry](mask-spoils-a-stored-entry.md)
- [A gRPC message that began like an archive waited for the next](message-like-an-archive-held-back.md)
- [More spellings of an address passed](more-forms-leak.md)
- [A server with a host name was not hidden](named-server-is-not-hidden.md)
- [A nested message of gRPC leaked an address, or lost a tag to a mask](nested-message-that-begins-like-text.md)
- [Symfony's downloads could not be resumed](no-range-without-an-etag.md)
- [An address left in a PDF's octal escapes](octal-escapes-in-a-pdf.md)
- [`X-Original-Format` did not reach the application](original-format-field-is-removed.md)
- [One gateway showed another's inner address](other-gateways-inner-address.md)
- [A list's page was cut as if its rows were bytes](page-is-cut-as-bytes.md)
- [A compressed 206 that was no range of bytes got 502](paged-206-is-withheld.md)
- [Large br responses that are fetched together are cut](parallel-br-reports-are-cut.md)
- [An address passed in a PDF's Unicode string](pdf-octal-escapes.md)
- [An address passed in a PDF's octal escapes](pdf-octal-strings.md)
- [The parts of an upload by POST were all written at offset 0](posted-range.md)
- [Protobuf's tags and lengths were read as digits](protobuf-neighbour-bytes.md)
- [A random id cost a payment its response](random-id-is-taken-for-an-archive.md)
- [A range of a protocol buffer showed what the whole body hid](range-of-protobuf.md)
- [An address left in rare forms of LZMA](rare-forms-of-lzma.md)
- [Some spellings of IPv6 passed](rarer-ipv6-spellings.md)
- [After a restart, a gateway answered a recorded handshake](recorded-hello-is-answered.md)
- [A stream showed the address of an application that had been taken out](removed-application-is-unhidden.md)
- [A few hundred small requests took a gateway out](repeated-archive-takes-a-gateway-out.md)
- [Answers from the ledger were not searched](replays-are-not-searched.md)
- [A resumed download was silently corrupt](resumed-download-is-corrupt.md)
- [A masked download was resumed at the wrong offset, again](resumed-download-without-validators.md)
- [A resumed download was joined two bytes off](resumed-file-is-shifted.md)
- [A sentence in a binary body let an address through](sentence-taken-for-a-length.md)
- [An application on a gateway's host could show its public address](shared-host-public-address.md)
- [A mask moved the bytes of a protocol buffer, and an amount read as 0](shortened-protobuf.md)
- [One address could make every payment late with ranges of two bytes](skipped-bytes-are-free.md)
- [A mask spoilt an uncompressed ZIP entry within a gRPC message](stored-entry-in-grpc.md)
- [Open streams kept the old addresses after a reload](streams-keep-old-hidden-list.md)
- [In grpc-web-text, protobuf's tags and lengths were read as digits](tags-in-grpc-web-text.md)
- [Dates and references were masked](timestamps-and-references-masked.md)
- [UTF-16 was searched only under text types](utf16-not-searched.md)
- [Adding to `varying_headers` withheld earlier answers](varying-headers-withhold-answers.md)
- [The widened range failed at real servers](widened-range-fails-at-real-servers.md)
- [No answer could be supplied for a withheld response](withheld-response-cannot-be-replaced.md)
- [A payment whose response was withheld lost its outcome](withheld-response-is-lost.md)
- [A cut attachment kept the next entries of a ZIP from being searched](zip-behind-a-cut-attachment.md)
- [An encrypted ZIP of p7zip passed](zip-of-p7zip.md)
