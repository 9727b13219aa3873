# Downloads of xz and bzip2 files held up every payment

**Found by** a model tester, before release, who checked [the search of such files](../hiding/address-in-xz-or-bzip2.md).

**How it showed.** Beside 4 downloads on its worker a payment took 1.1 s, and beside 32 it took 9.4 s. With 70, new connections were reset. Before that search the first two were 0.13 and 0.6 s, on the same busy cores.

**Cause.** A relay gave way after 16 steps, however long they took, and these decoders are far slower than zlib.

**Fix.** A step's time counts too, so a relay gives way after about a millisecond. The two decoders take steps of 16 KiB. The figures are now 0.03 and 0.4 s, and beside 32 gzip files 0.2 s in place of 1.1.

**Cost.** Two readings of the clock for each step. The downloads' own speed was not measured.

**On a detour** the host still searched without a pause, since a pipe has no descriptor to queue. The poller now also queues listeners without one (`a_detoured_archive`).

**Test.** `test_downloads_that_are_slow_to_unpack_do_not_hold_up_a_payment`.
