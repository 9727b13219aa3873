# An orphan whose port was shared held its permits

**Found by** CI. `permits_come_back_though_dead_shards_closes_were_lost` failed once, as `shards_die_one_by_one` had before: permits were still held 20 s after the server woke.

**Cause.** Linux gives one local port to connections to different servers. `FarEnd` bound an orphan's port without `SO_REUSEADDR`, so it could not ask while another connection had that port, or for a minute after that one closed. Neither failure left a list of sockets, so it is an inference that they had this cause.

**Wrong guesses.** The first fix counted a connection in TIME_WAIT as ended, which covers only the same two endpoints. Then 48 reruns showed nothing.

**Fix.** `FarEnd` and the probes share their ports, as all other connections to applications do.

**Cost.** One system call for each probe. Nothing on the request path.

**Test.** The `shared` case of that test, which fails without the fix.
