# An address left in archives that lay within other forms

Partly superseded by [Hiding withholds what it cannot search](../../decisions/hiding/hiding-withholds-what-it-cannot-search.md).

**Found by** a model tester.

| Form | State |
| --- | --- |
| A PDF whose streams have ASCII85 around deflate, as ReportLab's do by default | Fixed by a decoder for it. The property test in `Archives` has such streams |
| A file in a message of gRPC or Connect | Fixed unless that message has a coding of its own, which would pass for an archive. `Archives.AreSearchedWithinAMessageOfGrpc` |
| A file in base64 | Fixed. Each magic number has a spelling in base64, which begins an entry whose decoder reads one word. A plain address in that word is still masked, unless it lies in a stored entry. `in_an_archive_in_base64` and `Archives.AreSearchedInBase64HoweverThatIsWritten` |
| A file in a WebSocket's message | Fixed. Its data go through the same search, in steps, and a find cuts the connection. `in_an_archive_in_a_websocket` and `Archives.AreSearchedInTheFramesOfAWebSocket` |

**Cost.** gRPC's bodies and WebSockets are scanned for magic numbers like any other body. That scan is now one pass with a table, in place of one for each number. Not timed.
