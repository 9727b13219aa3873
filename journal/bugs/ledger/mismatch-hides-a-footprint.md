# A client that had paid under a certificate was told to use a new key

**Found by** a model tester's random edits. DNS moved its host to a service without `client_ca`, where another client had used an equal key.

**Cause.** Only a request that had won its claims sought footprints.

**Fix.** One that would get 422 seeks them too.

**Test.** `not_told_to_take_a_new_key` in `test_default_services.py`.
