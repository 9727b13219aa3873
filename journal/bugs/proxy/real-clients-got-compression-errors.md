# .NET, HAProxy and Go 1.19 could not pay over HTTP/2

**Found by** a model tester. Their connections ended with `COMPRESSION_ERROR`, some after the payment had run.

**Cause.** The gateway asks for no HPACK table, so that an idle connection needs no session. nghttp2 then demands a size update, which .NET and HAProxy never send. Go goes on using its table.

**Fix.** A decoder of its own stands before the session, and bears a table of the default size. It writes each head anew as literals.
When the connection rests or crosses a restart, the table is kept as the HPACK that would fill it.

Keeping the session would not have been enough. Its table cannot be read, and a held connection sets new streams aside, which a shared table forbids.

**Cost.** Each head is decoded twice. An idle connection whose client uses a table takes up to 4 KB more. Such a client must reconnect after a rollback to 0.4.0.

**Tests.** `test_http2_header_tables.py`, `HeaderTables.*` and `Http2Tables.*`. Debian has no .NET, but HAProxy sends the same.
