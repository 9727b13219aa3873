# No alert fired for an application whose name had no address

**Found by** a model tester.

**Cause.** The alert's metric had a series only for each resolved address.

**Fix.** Gateways export the number of healthy servers of each service, and the alert reads that too.

**Cost.** None.

**Tests.** `test_a_service_whose_application_has_no_address_has_a_metric_to_alert_on`, and a case of `alert_rules`.
