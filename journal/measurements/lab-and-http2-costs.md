# What the lab, HTTP/2 and an upgrade cost

These figures were measured between 0.2.0 and 0.4.0. [Benchmarks](../../docs/benchmarks.md) has the current ones.

## The lab's clients and application

`build/bin/bench-lab-traffic [SCALE [KEY=VALUE...]]` measures their cost, with nginx in place of the mesh.
On 4 cores of a fully loaded 32-core virtual machine, `bench-lab-traffic 66` (60,000 connections, 4,550 requests/s, one run of 0.2.0) **missed** the target of 50 µs:

| | CPU for a request, handshakes included | Memory for a connection, without the kernel's |
| --- | --- | --- |
| Clients | 135 µs | 2.2 KB |
| Application | 51 µs | 0.4 KB |
| nginx, in the same run | 262 µs | 17.6 KB |

The aim for clients, wire, application and recorder together is 100 µs a request, and it is **missed**. One run at full size
took 269 µs: 171 for the wire, 75 for the clients, 21 for the application and 2 for the recorder.

## A mission on 8 cores

`seawall-lab run scenarios/mission.toml --out DIR`, on an otherwise idle virtual machine with 8 cores:

| | |
| --- | --- |
| Until all 60 sites announce the peacetime plan | 9.7 s |
| Flood written to the sites | 749,000 packets/s, over 99.99% of what the links would have let through |
| CPU time of the wire, with the sites' XDP programs and the kernel's receive path | 499 s |
| CPU time of all nodes | 915 s |
| Flood packets that reached a gateway | 209 |

Two runs are at the limit of such a machine. `quiet.toml` at `--scale 100` takes 7 of the 8 cores, and can collapse there.
Starting all 60 sites at once after a power cut stalls the machine, which made three of four runs of
`rule-failures.toml` invalid.

`taskset -c 0,1 seawall-lab demo` on the same kind of machine is valid, with 169,000 flood packets/s and 96.8% on time. With 4 cores it is
valid too, with 273,000 and 98.8%.

## The judge at full size

`bench-judge --scale 1` measured this for 0.2.0 on one core, with a synthetic run of 90 million requests over 4 million connections, whose clients are on 15 machines,
applications on 6 and sites on 12. It leaves out the network, and requires that the faults which it plants are found and named.

| | |
| --- | --- |
| Recording | 2.6 µs and 116 bytes a request |
| Dealing, on the slowest machine | 22 s |
| Judging a part | 48 to 93 s, in at most 4.4 GB |
| All summaries, and their merge | 0.84 MB, 0.1 s |

## HTTP/2 beside nginx

`bench/features/run http2` has h2load post 200 bytes over TLS, without keys, and get 600 back from nginx under `expect_continue`. The figures are medians of five rounds on three shared cores of an AMD EPYC, with their ranges.

| | A gateway, with its end of the tunnel | nginx 1.22 as a proxy |
| --- | --- | --- |
| CPU a request over HTTP/1.1 | 70 µs (68 to 73) | 56 µs (55 to 61) |
| Over HTTP/2, one stream at a time. The target is 1.15 times | 1.19 times (1.05 to 1.31); 1.10 in another run | 1.26 times (1.19 to 1.31) |
| With ten streams | 1.25 times (1.06 to 1.45) | 0.92 times (0.81 to 1.00) |
| Requests a second on one connection, in one run | 2,800, in order | 31,000, in any order |
| An idle connection of HTTP/2, without the kernel's part. The target is 8 KB | 2.4 KB | 19.6 KB |
| One of HTTP/1.1 | 1.9 KB | 19.1 KB |

## Downtime in the upgrade from 0.3.0

In three runs on one machine, with two sites, three gateways, three controllers and small stores, no payment was served for 23.5, 24.2 and 23.4 s.
Stopping took 20 s of that, with the nodes of each role stopped together. Distant controllers and large stores start more slowly. `tests/faults/test_upgrades.py` has the command.
