# A certified payment ran again at a default service without `client_ca`

**Found by** a model tester. A service with `client_ca` listed the host. DNS then led the retry to a default service at another address on the same port. It took no edit and no fault.

**Cause.** `find_other_scopes` takes a listed name as surely moved, and so seeks no footprints. But it also counts the listing service as its own successor, which has kept the host, and so refuses nothing. That service only reads the default's scope.

**Fix.** Footprints are sought for every host that a service with certificates shares, or has shared, with this one. That service reads the default's scope after it has left its footprint, so of two attempts at once, one sees the other.

**Test.** `certified` in `test_default_services.py`.
