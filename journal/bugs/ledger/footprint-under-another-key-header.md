# A certified payment with two key headers ran again at another default

**Found by** a model tester. That service had no `client_ca`, and listed its `key_headers` in another order.

**Cause.** `seek_footprint` uses only the request's own key. Readable scopes are also searched under the key that the other service would take.

**Fix.** It is sought under the key that each such service would have read.

**Test.** `order_of_key` in `test_default_services.py`.
