# An address left in archives that lay within other forms

**Found by** a model tester.

| Form | State |
| --- | --- |
| A PDF whose streams have ASCII85 around deflate, as ReportLab's do by default | Fixed by a decoder for it. The property test in `Archives` has such streams |
| A file in a message of gRPC or Connect | Fixed unless the messages have a coding of their own, which would pass for an archive. `Archives.AreSearchedWithinAMessageOfGrpc` |
| A file in base64, or in a WebSocket's message | **Open,** and not tried. Both are masked as they pass, and an archive's bytes must wait until their text is known. `in_an_archive_in_base64` and `in_an_archive_in_a_websocket` are expected to fail |

**Cost.** gRPC's bodies are scanned for magic numbers like any other. Not timed.
