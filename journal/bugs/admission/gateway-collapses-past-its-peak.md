# A gateway past its peak answered nobody

**Found by** the benchmark of the mission's shape, which answered as few as 2,100 of 10,000 requests a second.

**How it showed.** One gateway with one worker got a quarter of a core, on which it carries about 600 keyed TLS requests a second with claims of 100 ms. Some thousands of
clients had a connection each, and opened another when theirs was busy. When the load jumped to 4,000 a second, answers stopped altogether. Newcomers were let in
for 12 s more, some 30,000 clients timed out, and 12 s after the load had fallen to 300 a second nobody was served yet.

**Causes.**

1. Admission learnt of lateness only from requests that reached it, and took a tick without any for a good one. A worker that was buried in handshakes sent few, so the door stayed open.
2. Handshakes and requests shared one queue without a bound. Each slow answer made its client open another connection, and the worker signed for clients that had long left.
3. The main process adopted every handshake, while up to 32 MB of packets waited in its socket with the ledger's votes among them.
4. It took the acknowledgements that waited there for lost, and probed: 124,000 times in one run. Its budget follows the CPU that it does not use, and a starved process uses little.
5. At most a quarter of the requests were refused, and all connections were closed only at 2 s of lateness.

**Fix.** Handshakes have their own queue behind the requests, with a quarter of the time. Their wait, and that of the main process's socket, go to admission directly. At 1 s it
takes no more, and a worker resets those that have waited 1.2 s before it spends anything on them. Both waits leave pauses out: a worker counts no gap for more than 50 ms, and the socket's lag is no
longer than the process has been catching up. That lag is now also no longer than the kernel's stamp on the last packet says, or a steady upload would pass for a backlog. A gateway that is behind sends no probes.
Requests that have waited 1 s, after a second of lateness, all lose their connections, and seven of eight are refused.

**After.** At the same 4,000 a second nobody timed out, the longest wait for an answer was 4.6 s, and 11 s after the jump it was under 1.1 s again. Once the load fell, the door was open within 7 s.
At 1,500 a second for 16 s, answers within 2 s rose from 8,400 to 18,100, and answers and refusals later than that fell from 2,200 to none. Each figure is from one run, on a shared machine.

**Tried.** The worker's queue alone moved the collapse into the main process. Refusing all late requests served nobody for 5 s, and saved little: refusing and closing costs nearly as much as answering.

**Still open.** That cost bounds how fast open connections can be shed, so the first seconds of a jump to many times the peak bring late refusals, and few answers. `RefusesInTimeFromTheStartOfAnOverload` shows it, and is expected to fail: to act sooner is to refuse for a burst or a pause. Handshakes that a site had finished before the door shut get a reset and not a refused SYN.
The mission's benchmark was not run again.

**Cost.** A burst with over 1.2 s of handshakes' work is now partly reset, where it was served late. The kernel stamps each packet that reaches a node.

**Tests.** tests/faults/test_overload.py; `BusyPoller` in tests/proxy/poller_test.cpp; `SlowGateway` in tests/admission/strain_test.cpp; `AreNotProbedFor` in tests/flows/stall_test.cpp.
