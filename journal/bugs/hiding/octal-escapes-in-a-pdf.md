# An address left in a PDF's octal escapes

**Found by** a model tester, in files of ReportLab and pypdf. A curly quote, written `\223`, ran into the address's first group, and `\056` was no dot.

**Cause and fix.** The table of escapes lacked the octal form. It has it now, both for a dot and for what stands before an address.

**Open.** PDFKit writes all text as hex strings, which it splits for kerning, and an embedded font has codes of its own. To search those takes a reader of pages and fonts. That was not tried.

**Tests.** `octal_escapes` in tests/faults/test_archives.py, where `hex_string` is expected to fail.
