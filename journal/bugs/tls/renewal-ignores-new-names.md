# `renew-certificate` reported success with a certificate for other names

**Found by** a model tester. After `--domains shop.example` was added, the script handed out the old certificate, which lacked that name.

**Cause.** `is_due` looks only at the dates.

**Fix.** The script keeps its domain and options beside the certificate, and orders a new one when they differ. A certificate from an earlier script has no such record, so its names are compared with the options.

**Cost.** Any change of the options orders a certificate.

**Test.** `test_renew_certificate_hands_out_a_certificate_for_the_names_that_it_was_given` in `tests/faults/test_false_successes.py` fails on 0.4.0.
