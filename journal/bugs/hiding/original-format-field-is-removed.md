# `X-Original-Format` did not reach the application

**Found by** a model tester, by reading. `X-Original-For` was added to the [fields that name a client](../proxy/client-address-in-other-fields.md) as a prefix, and so took longer names with it.

**Fix.** Only that exact name is removed. **Test.** `forged_address` in tests/faults/test_http_edges.py.
