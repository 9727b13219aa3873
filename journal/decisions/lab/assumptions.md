# What Seawall assumes of the software beneath it

## The problem

Every test ran on one kernel, one version of each library, and healthy files. An assumption that holds there and
nowhere else passes them all. So a model read each call into a dependency beside that dependency's source, and
tried what looked doubtful.

| Read | Also run |
| --- | --- |
| etcd 3.4.23; flags and record types of 3.5.16 and 3.6.0 | 3.4.23 only. No newer build was to be had |
| BIRD 2.0.12; error texts of 2.17.1 and 3.1.7 | `announce_tests` with all three |
| Linux 6.1.197; parts of 6.12.124 | `filter_tests` (92), `flows_tests` (44) and the UDP socket's tests, on Debian's 6.1.0-61 under QEMU. All passed |
| OpenSSL 3.0.15; the news of 3.5.0 | `mesh_tests` with 3.0.22 and 3.5.9 |
| RocksDB 7.8.3, libbpf 1.1.2 | The same |

In the tables, a path is one in the dependency's own tree. A number in the verdict names a fault below.

## etcd

| We assume | Source | Verdict |
| --- | --- | --- |
| Forcing a new cluster keeps what that member acknowledged | `restartAsStandaloneNode` in `etcdserver/raft.go`; `Save` in `wal/wal.go` | **Fault 1** |
| A learner can always be added | `maxLearners` in `etcdserver/api/membership/cluster.go` | **Fault 2** |
| A `unix://` URL is dialled as written | `pkg/transport/transport.go` | **Fault 3** |
| Each write fits a request of 9 MiB | `maxWALEntrySizeLimit` in `wal/decoder.go` | The rule log's do. The limit cannot be raised much: a record of 10 MiB is unreadable at the next start. Steering is **open** |
| A read is confirmed by a quorum | `Range` in `etcdserver/v3_server.go` | We thought so. [It does not hold before 3.4.42](../store/not-trusting-etcds-reads.md) |
| A large read passes the JSON gateway | `registerGateway` in `embed/serve.go` | Holds, to 2 GiB |
| A write that timed out may still happen | `ReqTimeout` in `etcdserver/config.go`: 8 s here | Holds. Any failure ends the term, and the next term's key fences the write |
| A transaction has few enough operations, and no key twice | `etcdserver/api/v3rpc/key.go` | Holds. The rule log's simulated store checks both |
| A promoted learner has caught up | `isLearnerReady` in `etcdserver/server.go` | Only to 90% of the leader's index. That is safe, since it has a new identity and has promised nothing |
| The log is not compacted under a learner that is being sent a snapshot | `inflightSnapshots`, same file | Holds |
| The 8 GiB quota is never reached | `etcdserver/api/v3rpc/quota.go` | Likely, as revisions are compacted every 10 s. Nothing of ours would clear the alarm |
| The log's framing, record types and checksums | `wal/encoder.go`, `wal/decoder.go` | Hold. A torn last record could count as an entry, and now cannot |
| Our settings exist in 3.5 and 3.6 | `server/etcdmain/config.go`, `server/embed/config.go` | The nine that tune or force it do. The number of writes kept in memory has another name there, so we give both |

## BIRD

| We assume | Source | Verdict |
| --- | --- | --- |
| A session that fails is tried again | `bgp_initiate` in `proto/bgp/bgp.c` | **Fault 4** |
| Any neighbour that we accept, BIRD accepts | `bgp_postconfig`, same file | **Fault 5** |
| A new export filter leaves the session up | `bgp_channel_reconfigure`, same file | Holds |
| A reply below 8000 means that the config is in force | `cmd_reconfig_msg` in `sysdep/unix/main.c` | No: 0004 and 0005 mean "under way" and "queued". Harmless, since a withdrawal is reported only from the count of exported routes |
| That count is exact after a filter changes | `NEWS`, 2.0.8 | Holds from 2.0.8, which also brought BFD options for each session |
| Each protocol's line opens with `1002-` | `cli_printf` in `nest/cli.c` | Holds only with `all`, whose details come between. A repeated code is left out |
| Protocol names fit | `SYM_MAX_LEN` in `conf/conf.h` | 52 of 64 |
| Routers accept its BFD packets | `doc/bird.sgml` | Its source ports may lie below 49152. The deployment guide has the setting |

## libbpf and XDP

| We assume | Source | Verdict |
| --- | --- | --- |
| The verifier of 6.1 accepts the program | Run | Holds, but see the last open point |
| The filter sees packets as they were on the wire | `netif_elide_gro` in `include/linux/netdevice.h`; `generic_xdp_install` in `net/core/dev.c` | **Fault 6** |
| A negative result from the ring's callback consumes that record and stops | `ringbuf_process_ring` in `src/ringbuf.c` | Holds |
| Records left in the ring are not forgotten | `bpf_ringbuf_commit` in `kernel/bpf/ringbuf.c` | The kernel wakes only a reader that has caught up. Holds because `ReadWatch` re-arms epoll |
| An old program of -1 means "only if there is none" | `bpf_xdp_attach` in `src/netlink.c` | Holds |
| Maps need no `RLIMIT_MEMLOCK` | `kernel/bpf/syscall.c` | Holds. They are charged to the cgroup |
| Real cards take the program | | Not shown. Only virtual devices have run it |

## OpenSSL

| We assume | Source | Verdict |
| --- | --- | --- |
| Each flight of a mesh handshake fits one datagram | `NEWS.md`, 3.5.0 | **Fault 7** |
| `SSL_get_error` speaks of this connection | `doc/man3/SSL_get_error.pod` | **Fault 8** |
| `SSL_free_buffers` keeps what was read ahead | `ssl/ssl_lib.c` | Holds |
| A ticket of one service cannot skip another's client certificate | `src/gateway/setup.cpp`, ours | Holds. Each service has its own ticket key, and a reload replaces it |
| No mesh key is overused, and no nonce repeats | `src/mesh/cipher.cpp`, ours | Holds. The nonce is a counter, and a key seals 2²⁴ packets |
| Certificates are valid | `src/identity/certificate.cpp`, ours | The mesh's never expire. The service's is **open** |

## RocksDB

| We assume | Source | Verdict |
| --- | --- | --- |
| A synced commit is there after a restart, or opening fails | `WALRecoveryMode` in `include/rocksdb/options.h` | **Fault 9** |
| `track_and_verify_wals_in_manifest` guards the log | Same file | Only logs that are closed |
| Damage shows when the database is opened | Run | **Fault 10** |
| Opening again after a failed sync makes what it finds durable | `avoid_flush_during_recovery`, same file | Holds. The log is flushed into new tables |
| `DeleteFilesInRange` removes only what has expired | `include/rocksdb/convenience.h` | Holds. It passes over level 0, so the log's tables are moved out of that at once |
| It resumes after a full disk | `tests/ledger/voter_test.cpp`, ours | Holds |

## The kernel's TCP and UDP

| We assume | Source | Verdict |
| --- | --- | --- |
| The repair options and window that we set are accepted | `tcp_repair_options_est` and `tcp_repair_set_window` in `net/ipv4/tcp.c` | Hold |
| `TCP_TIMESTAMP` sets the clock in milliseconds | Same file, both versions | Holds. 6.12 takes the lowest bit for microseconds, and ours is even |
| An adopted socket retransmits as an accepted one does | `tcp_init_metrics` in `net/ipv4/tcp_metrics.c`; `tcp_schedule_loss_probe` in `net/ipv4/tcp_output.c` | **Open** |
| Backoff can be capped | `net/ipv4/sysctl_net_ipv4.c` | In neither 6.1 nor 6.12. The connections page says so |
| A reset ends TIME_WAIT | `tcp_rfc1337` in `Documentation/networking/ip-sysctl.rst` | Holds by default |
| TUN and BBR are there | Debian's kernel config | Both are modules. The emulated machine loaded them by hand, so loading on demand was not shown |
| A full TUN queue drops and never blocks | `tun_net_xmit` in `drivers/net/tun.c` | Holds |
| The mesh's socket gets 16 MiB | `SO_RCVBUF` in `net/core/sock.c` | Not at a packaged controller, which has no capabilities. The effect was not measured. The deployment guide has the setting |

## Faults

Each was shown before it was mended, and all but 5 and 6 by a test that failed then.

1. **`--force-store` lost the last acknowledged write, even on the leader's disk.** etcd saves its commit mark with
   the next entry, and forcing discards what lies beyond the mark. The test had hidden this with a second write. By the
   source, a discarded write that was already applied would also stay on that member and be missing from those that
   replay its log. We now append a commit mark for the whole log first. Committing an entry of unknown outcome is
   allowed; losing an acknowledged one is not.
2. **A controller that died while rejoining kept all others out.** etcd has room for one learner. Each controller that
   restarted would first remove its own vote, and then fail to add itself. A learner whose controller is silent is now
   removed. One that is merely slow is not, or two that start together would evict each other.
3. **With `http_proxy` set, the store never had a quorum.** etcd dials the proxy's address as a Unix socket.
4. **If port 179 was busy for a moment, the session stayed down** until the config next changed. BIRD disables the
   protocol. The keeper now has it reread the config every 2 s while that lasts. The first version matched BIRD's
   error texts, one of which differs in 2.17; it now looks only for a session that is down with an error.
5. **One link-local neighbour made BIRD refuse the whole config** (`bird -p` shows it), which ends all of the site's
   sessions. The parser now refuses it. It also refuses mixed families, which cannot connect, and the mesh's own AS
   number, to which our prepends would look like a loop. A guess that BIRD also refuses 0.0.0.0 was wrong.
6. **On a VLAN or bridge, the filter sees packets after GRO has merged them**, and drops them as oversized. The kernel
   skips GRO only on the device that has the program. With a bridge over a veth, and a stand-in program that drops long
   frames, five requests of 4,000 bytes took under 1 ms each with GRO off, and 8 to 219 ms with it on.
   `seawall check` now reports it, with the remedy.
7. **With OpenSSL 3.5 no mesh session came up:** 13 of 18 tests failed. Its default key share is a post-quantum hybrid,
   too long for a datagram. A host's `openssl.cnf` could choose a long one on 3.0 too. The groups are now fixed, so the
   mesh has no post-quantum key exchange. What it carries of a TLS service is encrypted already.
8. **A stale error in OpenSSL's queue ended an innocent connection.** The test plants one. No way for a client to
   leave one was found, but the manual asks for an empty queue.
9. **One flipped bit in RocksDB's log silently undid every later commit.** A voter with peers merges those back. A lone
   one would have let the keys be used again. `kTolerateCorruptedTailRecords` was not chosen, since it tolerates a
   short last record but refuses other damage, which a power cut may also leave there. A lone voter now notes each
   commit's sequence number in a file after the sync, and refuses a database that is behind it. That file is not synced,
   so damage to the last seconds before a power cut can still pass.
10. **A damaged table was never set aside.** Opening succeeded, a read failed, and the voter opened the same files
    again. A voter with peers now starts afresh after any report of corruption.

Three tests first failed with BIRD 3. They had it as the neighbour too, and pass with 2.0.12 in that seat.

## Open

- **Steering's state is one etcd value.** By arithmetic it is roughly 1 to 3 MB at 60 to 300 sites, and can pass 9 MiB at the
  limit of 30,000 links. Every such write would fail and end the leader's term.
- **An adopted socket has no measure of the round trip**, as with Linux's own SYN cookies. If its first flight is lost,
  it is probed after 1 s, or sent again after 3 s without SACK. Faking a sample would mislead BBR.
- **Only `seawall check` looks at when the service's certificate expires.** No alert does.
- **CI does not run 6.1's verifier.** During this reading, a change to the filter passed its tests on a newer kernel
  and did not load on 6.1, which lost the bounds of two indices that the compiler had joined. It has been mended.
  `scripts/test-filter-on-kernel` finds such faults, but someone has to run it.
