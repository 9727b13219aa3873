# Status was calm after `client_ca` had expired

**Found by** a model tester. All 97 payments were reset or closed. Beside a service with 100 requests a second status said calm, and with 10 it blamed bots.

**Cause.** Gateways reported only the expiry of their own certificates, and failed handshakes are compared with the requests of all services.

**Fix.** A gateway reports that every certificate in a service's `client_ca` has expired, in an optional field, and the verdict calls that an outage. Failed handshakes are not judged for each service, since one scanner at a quiet service would then end the calm.

**Left.** If one of several authorities expires, status goes by failed handshakes as before: a retired authority may stay in the file.

**Test.** `test_a_service_whose_client_authorities_have_all_expired_has_an_outage`.
