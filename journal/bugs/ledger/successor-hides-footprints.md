# A payment ran again at another default once its service gave up certificates

**Found by** a model tester. Its service had moved `client_ca` to `former_client_ca`, as the manual says. DNS then led the retry to a default service without certificates.

**Cause.** Only the ended use calls for footprints, and it is skipped because its successor has kept the host. The successor has a scope without certificates, so only that is read, and the earlier keys are not in it.

**Fix.** The footprints of a use on the same port are sought whether or not it has a successor.

**Test.** `gives_up_certificates` in `test_default_services.py`.
