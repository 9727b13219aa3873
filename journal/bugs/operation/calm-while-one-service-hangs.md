# Status was calm while payments hung beside a busier service

**Found by** a model tester. 55 of 55 payments timed out. Beside a service with about 200 requests a second, status said calm for the 30 s that it was watched.

**Cause.** Requests unanswered for 5 s were compared with the rate of all services.

**Fix.** Shards count them for each service, and each count is compared with that service's rate. It costs one pointer stored for each request, and 1 KiB more in a shard's report.

**Test.** `test_payments_that_hang_show_beside_a_busier_service`.
