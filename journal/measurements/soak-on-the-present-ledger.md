# A light soak on the present ledger

Three gateways, three controllers and a site ran for 36 minutes on one core, with `retention_s = 300`. Clients sent 215,000 keyed TLS requests and 21,500 repeats, with a new connection for each 23 keys, and an operator added
1,194 rules of two minutes' life. Every one succeeded.

| The most that one node held | At 10 minutes | At 20 | At 36 |
| --- | --- | --- | --- |
| Gateway's main process, MB of anonymous memory | 19.7 | 20.1 | 20.3 |
| Its worker, MB | 6.7 | 6.8 | 6.7 |
| Its descriptors | 80 | 79 | 74 |
| Its disk, MB | 38 | 44 | 46 |
| Site, MB | 3.8 | 3.8 | 3.8 |
| The largest controller, MB | 7.8 | 8.2 | 8.8 |
| etcd, MB | 20.2 | 21.8 | 24.1 |
| Controller's disk, MB | 126 | 126 | 126 |

The gateways' disks rose and fell with the rate of requests, which varied with the machine's load. One controller grew by 1 KB a write, and etcd by more. That fits the history, which keeps each user's last 10,000 writes, but the run
ended long before that bound, and so does not show that they level off. At a hundred requests a second it says nothing of a ledger with millions of keys.

A later run did. A lone controller took 27,500 single writes of one user, each a rule of two minutes' life, in 17 minutes. It stopped growing at the history's bound.

| Writes | 0 | 5,000 | 10,000 | 15,000 | 20,000 | 27,500 |
| --- | --- | --- | --- | --- | --- | --- |
| Controller, MB of anonymous memory | 4.8 | 10.9 | 14.7 | 14.8 | 14.8 | 14.9 |
| etcd, MB | 6.9 | 18.0 | 24.3 | 25.2 | 26.6 | 26.2 |
