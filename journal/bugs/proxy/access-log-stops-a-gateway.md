# A stalled access log hung every client of a gateway

**Found by** a model tester. With the log on a frozen disk, open connections got neither an answer nor a reset, and sites kept sending new ones. With a pipe whose reader had gone, a reload froze the main process.

**Cause.** Workers opened and wrote the log on their loops, and the main process opened it at each reload, to check it.

**Fix.** Each worker has a thread for the file, with a backlog of at most 32 MiB. The main process only asks whether an existing log may be written.

**Cost.** Lines past that backlog are lost, with a warning, and those in it die with a killed worker. A reload that names another file takes effect only once the old one has taken its lines. A log that must be created on a frozen disk still holds a reload up.

**Test.** tests/faults/test_workers.py: `waits_for_the_reader_of_the_log`.
