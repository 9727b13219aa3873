# Remembering unconfirmed requests across a reboot

**Problem.** A request that lies unread at a frozen server must keep its permit through its gateway's restart. After a reboot only the disk knew of such requests, and
[a full disk knew nothing](../../bugs/admission/cap-after-a-full-disk.md). With no record, a cap of 100 saw 120 when one of a server's two processes was frozen, and 130 when one of two servers was.

**Option 1: ask about every source port.** After an unclean start, send a SYN from each port to each server, and keep a permit for each connection that the server still has.
This would need no files. A prototype with 1,024 ports held the cap at 100, and then served 87. We turned it down for three reasons:

- It cannot tell an idle connection from an unread request. In a script, a host forgot 500 connections without a packet, as in a power cut. Only 20 had an unread request, and all 500 survived.
  So idle WebSockets could hold a gateway's whole share after any power cut, which is far likelier than the bug.
- A server that is paused or cut off answers no SYN. Without a recorded number, the gateway would have to hold all its permits for one that is merely off.
- A busy gateway needs all of Linux's 28,232 ports. The script took 1.06 s of CPU to ask one server about them, and an origin may have hundreds.

**Option 2: reserve the files' space, and overwrite them in place.** Not built. It helps only a full disk, and only without copy-on-write.

**Option 3, chosen: other nodes hold a copy.** The earlier entry guessed that this would put a wait before every request. It need not: a copy that is 0.25 s old is as good as the disk's.
A gateway sends its record, when it has changed, to two sites and two controllers. They keep it in memory and return it at the start of each session.

The record names the boot that made it, and a run heeds only those of other boots, since its runtime directory is exact. Asking whether that directory was empty would not do: the first run after a reboot may die before it hears anyone.
The record is sealed with `ledger.key`, and each node is heeded once in a run, so a captured site cannot keep a gateway's permits from it. The copies and the disk speak of the same requests, so their numbers are not added up.

A start does not wait for the copies, because the cap must not depend on any other node. They come with the sessions, without which no client arrives either. One that comes later still takes its permits, even if none is free.

**An old copy.** A holder that was cut off returned a record of 40 requests that had long been answered, and beside a server that was off their permits never came back.
Records now name their run, and a run that stops with nothing unconfirmed says so on disk. A disk that is old or lost then only makes the gateway heed more copies. After a crash an old copy still counts.

**Cost.** No more for a request than before. Up to 16 messages a second from each gateway, with about three bytes for each request that has been unconfirmed for 0.25 s. The list of those is now built once for all copies, where each file built its own.
Nothing was deleted: the disk's copy still covers a restart of the whole mesh, as in an upgrade.

**Tests.** `test_the_cap_holds_when_a_gateway_whose_disk_was_full_restarts_late` and `test_the_cap_holds_when_a_gateway_reboots_with_no_record_of_its_own`, and tests/faults/test_unread_copies.py. They remove files, and do not reboot or hang a disk.
