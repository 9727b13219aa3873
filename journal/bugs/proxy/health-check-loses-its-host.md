# The health check's search for a `Host` shut working origins

**Found by** a model tester, for services with a `health_path` and no `health_host`. Release 0.2.0 has both faults.

| How it showed | Cause | Fix |
| --- | --- | --- |
| An application that says 400 to a strange name stayed unhealthy after its proxy had said 502 for 2 s | One 5xx was remembered for ever | It is remembered for its name, until that name gets another answer |
| Each reload reset new clients for 4 s, when the right name was the certificate's sixth | The search began again | It goes on from the name that it had reached |

**Tests.** `tests/faults/test_health_checks.py`.
