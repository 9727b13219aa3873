# A reload with many TLS servers reset every connection

**Found by** a model tester.

**How it showed.** With 150 servers behind `tls_name`, a reload blocked the gateway for 3 s, and it was declared dead.

**Cause.** Each server's health check had a TLS context of its own, which parsed the system's authorities in 22 ms.

**Fix.** A service's checks share one. That reload now takes 0.1 s. Each service with TLS still pays for its own.

**Test.** `test_a_reload_with_many_tls_servers_keeps_connections` in `tests/faults/test_cap.py`.
