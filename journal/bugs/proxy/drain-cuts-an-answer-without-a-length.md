# A clean stop cut a slow export that had no length

**Found by** a model tester. A CSV export that its application wrote at 20 KB/s was reset once `drain_s` and `application_timeout_s` had passed.

**Cause.** A drain does not wait for event streams, which never end, and took every answer without a length for one.

**Fix.** It now asks whether the type, or `X-Accel-Buffering: no`, says that this is a stream. All other answers hold the drain. A detour's home and its host judge alike.

**Cost.** An endless answer of an ordinary type prolongs a stop to its limit of 11 minutes, during which the gateway serves. That includes NDJSON, which was at first taken for a stream: it is as often an export, and a slow stop is better than a cut one.

**Test.** `test_a_download_that_its_application_paces_outlives_a_stop` and `export_in_ndjson`.
