# Small departures from the manual's HTTP

**Found by** a model tester. Each has a test in tests/faults/test_http_edges.py.

| What showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A `Content-Length` trailer drew 400 or 502 | Beast judged it before it was dropped | It is dropped before Beast reads the trailers | `framing_trailer` |
| Bare line feeds in chunks hung | Only CRLF ended a line | They are refused at once | `bare_line_feeds` |
| `Content-Length: 2, 2` drew 502 | Only whole lines were compared | Items are | `repeated_length` |
| A hold of 0.1 s took up to 0.35 | Deadlines are swept every 250 ms | A held answer sets an alarm | `a_tenth_of_a_second` |
| An event stream with a length was held for 1 s | The length overruled the type | It is held for 0.1 s. Not holding it at all would cost a short NDJSON answer its links and its mark | `with_a_length` |
| TLS's closing alert without a FIN left the connection open | The alert was read once, and the socket then looked idle | The stream remembers it | `half_closed` |
