# A stream showed the address of an application that had been taken out

**Found by** reading. A reload that replaced an application left its open stream running, and that could then name its server.

**Cause.** The hidden addresses came from the newest description alone.

**Fix.** A worker also hides the applications of every version of a service that was still in use at the reload.

**Cost.** Such an address is masked until the next reload after that, 12 hours at most.

**Test.** tests/faults/test_open_connections.py: `still_hides_its_address`.
