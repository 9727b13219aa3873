# An address passed under layers of base64 and UTF-16

**Found by** a model tester.

**How it showed.** A cookie of Rails, UTF-16 within base64, and base64 with entities or indentation all arrived with an address.

**Cause.** Each encoding had its own search, which read what it decoded only as plain text.

**Fix.** `visit_layers` undoes both recursively, to eight layers and 32 times a part's size, and withholds beyond that. The search for a client's guesses uses it too. One reader knows the escapes. It costs the decoding of more words, which was not timed. The first try missed base64 within UTF-16 within base64: its filter passed such words over, and it kept only 128 bytes between parts.

**Tests.** In `tests/faults/test_unsearched_encodings.py`, `within_base64` and `xml_and_html`; and `Archives.AndTextsAreSearchedUnderLayersOfBase64AndUtf16`.
