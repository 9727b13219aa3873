# An address passed in base64 as XML, HTML and YAML write it

**Found by** a model tester. A ZIP passed when its lines ended in `&#13;`, or when `+` was `&#43;`. Plain text passed at 8 of the 57 places in a line when lines ended so or were indented.

**Cause.** The reader of base64 words knows neither entities nor indentation.

**Fix.** It is not fixed yet.

**Test.** `test_an_address_does_not_pass_in_base64_as_xml_and_html_write_it` in `tests/faults/test_unsearched_encodings.py` is expected to fail.
