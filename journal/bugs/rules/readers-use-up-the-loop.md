# A reader could withdraw every site or freeze the leader

**Found by** a model tester. 200 reads of a site's counts at once cost it its lease. 500 reads of a long history kept a write waiting for over a minute.

**Cause.** Every call ran as soon as it arrived, on the loop that also renews leases.

**Fix.** `node::CallQueue` takes every GET of every node. Users take turns, reads get at most half of the loop's time, and one that has waited 10 s gets 429. The rule book's queue of looks now shares its code.
Writes are not queued, since a relayed write must run while its caller is known to want it.

**Left as it is.** One read of counts still walks the whole table.

**Cost.** Under a flood of reads, each takes up to twice as long.

**Tests.** `test_a_reader_of_counts_withdraws_no_site` and `test_a_reader_of_the_history_keeps_no_writer_waiting`.
