# A name two labels below a wildcard got past `client_ca`

**Found by** a model tester. `x.acme.merchants.example` went to the public default service, and the nginx behind both took it for `*.merchants.example`.

**Cause.** Our wildcard covers one label, and nginx's any number.

**Fix.** The default service takes no name below another's wildcard. To give such names to the wildcard's service would have moved their keys to another scope.

**Cost.** A default service that did serve such names now refuses them. They need a service that lists them.

**Test.** `test_the_default_service_takes_no_name_below_the_wildcard_of_another` in tests/faults/test_client_authorities.py.
