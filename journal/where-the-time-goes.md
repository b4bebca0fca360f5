# Where the time goes at full size

**Questions** that one machine cannot answer, because it has too few cores and no network:

1. At the brief's 180,000 writes/s, and with 20 reads for each on 30 nodes of 8 cores, what does a request wait for, and what do the machines do?
2. Does a node keep its rate and p99 as the cluster grows from 6 nodes, beside a bare echo of the same messages?
3. After the loss of a node or a power feed at that load, when do half, 90% and all of the shards serve, and why are the last ones last?

## The machines

Thirty nodes of 8 vCPUs, which have the cores of the brief's sixty, in six racks on three feeds, with 4,096 shards and without TLS. The stand-in has 10 more machines and the load 36. The aged data is 180 million
records of 600,000 accounts. Answers are checked, and none was wrong. **For every figure here, the network is tunnelled in user space on the same vCPUs, and the processors vary:** the host withheld up to 4.5 of a machine's 8.
An idle round trip takes 2.2 ms. Each row is one run of 4 to 45 s.

The sources are the nodes' [metrics](../docs/monitoring.md#metrics), their `took over shards` records, the kernels' counters, and the generator's stages. The **floor** is a program that only
sends the same messages: a request, a round trip to two followers, and a reply. It does not hedge.

## The first table

`b7af77ae`, with default flags.

| Phase, s | Limit, and how it is counted | Half | 90% | Last | Why the last were last |
|---|---|---|---|---|---|
| Start with empty disks: shards serve | 2: three map PUTs, a GET, and 4,096 manifests at 5,500 a second | 12.5 | 13.2 | 14.1 | All waited 8 s for manifests, behind the caches' fill at a stand-in whose router had two vCPUs |
| Nodes have their tables | 15: 46 GB at the stand-in's 3 GB/s | 25 | 27 | 27 | No tail |
| Flush at 180,000 writes/s: each node's oldest unflushed write | 1.6: the interval, the slowest PUT, and 7 MB at 90 MB/s | 2.0 | 2.4 | 2.6 | **Every PUT took 1 s too long** |
| `kill -9` at that rate: 138 shards serve | 0.2: that run's map PUT, and three round trips | 0.40 | 0.46 | 0.52 | One new owner took 0.19 s to index and commit |
| A feed with the controller is cut off, with two aged reads a write: 1,308 shards serve | 1.2: 1 s of silence, and that run's PUT | 1.7 | 1.8 | 2.1 | The cut took 0.5 s to reach all machines. The last shard took 0.5 s to index and commit |
| Those shards' calls have all ended | The same | | | **10.6** | **Six new owners lacked some shards' tables, and fetched them with one GET at a time** |

| Request, ms | Floor: median; p99 | Median | p99 | Where the median one waits | Where those from p98 to p99 wait |
|---|---|---|---|---|---|
| 180,000 writes/s of 1 KiB, Zipf 0.99 | 12; 209, and 4.3 when idle | 13.2 | 46 | Followers 8.7 (mean) | Not measured |
| 180,000 conditional writes/s on aged data, uniform | | 17.9 | 46 | Client and network 8.8, followers 6.7, lookup 2.2 | Followers 20, client and network 17, lookup 4.9 |
| Their 360,000 reads/s | | 18.1 | 45 | Client and network 10.1, followers 6.8, lookup 1.1 | Followers 21, client and network 16, lookup 3.3 |
| The target: 180,000 writes/s of 250 B with 20 reads each, Zipf 0.8, 72 clients | 46; 2,287 | 62 | **7% of the reads were refused** | Followers 27, lookup 5.1, admission 1.2 (means) | |
| The same with Zipf 0.99 | | 68 | **12% of the reads and 7% of the writes were refused** | Followers 25, lookup 6.6, admission 1.3 | |

| The median node's 8 vCPUs | Computing | Kernel | Sending: the tunnel | Withheld | Waiting for disk | Idle | Its event loop: input; timers; output; batch delay |
|---|---|---|---|---|---|---|---|
| 180,000 writes/s | 2% | 3% | 17% | 4% | 0.0% | 71% | 15%; 3%; 6%; 73% |
| With two aged reads each | 8% | 3% | 10% | 1% | 0.0% | 76% | 24%; 3%; 7%; 63% |
| The target | 17% | 8% | 18% | 1% | 0.0% | 49% | 53%; 9%; 5%; 32% |

So the machines mostly wait: at the brief's load for the network and for their own batch delays, and at the target for one thread and the tunnel.

**The slowest 1% belongs to six nodes.** They took over 20 ms for 8 to 16% of their commits, and most others for 0.1 to 0.3%. One node had been [degraded](degraded-nodes.md) since the start, and was still a follower.
