# A status over 599 from an HTTP/2 application crashed the shard

**Found by** a model tester, with nginx's `return 600`. All of the shard's clients were reset.

**Cause.** A whole response gave its connection back to the pool before its status was checked. The exchange then took the response for missing, and asked the connection that it no longer had.

**Fix.** The status is checked first. The exchange takes its status from the call, which sets it before any connection can go back.

**Cost.** None.

**Tests.** `test_a_status_over_599_harms_no_other_client`. The crash needs the whole response in one read, so its server sends it in one packet.
`http2_exchange_fuzz` now runs whole exchanges under the sanitizers. With the fix undone, it found this crash in 8 s.
