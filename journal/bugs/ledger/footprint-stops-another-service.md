# A key that was used in a sandbox is refused at the live service

**Open.** Found by a model tester. Two services have one host name, and their own ports, authorities and applications. A merchant has a certificate for each, with two names and one key pair.
It sends the same request and key to both. The second service answers 409 `key_answer_withheld`, which says that the payment ran, and its application never gets it.

**Cause.** A footprint is named by the key and the content, and records the host without its port. `meant_by` therefore takes any service's footprint for that of a renamed certificate. By the code, a random key has the same effect with two key pairs.

**Test.** `used_in_a_sandbox` is expected to fail, except where both certificates have one name.
