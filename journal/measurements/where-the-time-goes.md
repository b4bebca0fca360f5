# Where the time goes at full size

**Questions** that one machine cannot answer, because it has too few cores and no network:

1. At the brief's 180,000 writes/s, and with 20 reads for each on 30 nodes of 8 cores, what does a request wait for, and what do the machines do?
2. Does a node keep its rate and p99 as the cluster grows from 6 nodes, beside a bare echo of the same messages?
3. After the loss of a node or a power feed at that load, when do half, 90% and all of the shards serve, and why are the last ones last?

## The machines

Thirty nodes of 8 vCPUs, which have the cores of the brief's sixty, in six racks on three feeds, with 4,096 shards and without TLS. The stand-in has 10 more machines and the load 36. The aged data is 180 million
records of 600,000 accounts. Answers are checked, and none was wrong. **For every figure here, the network is tunnelled in user space on the same vCPUs, and the processors vary:** the host withheld up to 4.5 of a machine's 8.
An idle round trip takes 2.2 ms. Each row is one run of 4 to 45 s.

The sources are the nodes' [metrics](../../docs/operations/metrics.md), their `took over shards` records, the kernels' counters, and the generator's stages. The **floor** is a program that only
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

**The slowest 1% belongs to six nodes.** They took over 20 ms for 8 to 16% of their commits, and most others for 0.1 to 0.3%. One node had been [degraded](../decisions/degraded-nodes.md) since the start, and was still a follower.
Its log names three of the six as peers. That it also followed the other three is inferred.

## What the table led to

| Cause | Change | Its own effect |
|---|---|---|
| The stand-in replaced a request's body, so `net/http` awaited that body before a redirect or a refusal, while the client awaited `100 Continue` for 1 s. Merges also yielded to those late flushes | It copies the request | A flush takes under 0.5 s at the median instead of 1.35 s on average. Earlier figures through a router may include that second |
| The backlog of a failover saturated an event loop for a moment, so the fill yielded for 15 s, with five cores idle | It yields only to a loop that waits for a processor | Not measured apart from the next row |
| A failover avoided a degraded successor, and a degraded owner handed shards to followers with cold caches | Both prefer the node that has the tables. Other handoffs wait for the cache | After a feed's loss, reads were refused for 2 s instead of 7, and none waited for the bucket, in two runs. In two later ones up to 0.2% did. **The cost:** a degraded node carried its successor's share for 8 s |
| Owners hedged for a degraded follower only once it was 3 times as late as the median peer | They hedge at once, outside the budget | **Not shown.** With it and without, 2.4 and 13% against 7.2 and 7.9% of the commits took over 20 ms, and on other machines the p99 was 54 and 48 ms against 42 and 69. The hosts' noise is larger. Beside one very slow machine it gave a p99 of 38 ms, and the probe 217 |
| The batch delay was a whole round trip, and a request waits for about four iterations | A quarter of it | The median fell from 17.9 to 13.2 ms, with the same p99 and 0.2 core more |
| The replies to one batch of calls left in three packets | A worker writes to a connection at most once in two round trips | The next table |
| A loop that was over 80% busy cut its clients' windows to 12.5 ms, which is less than the loaded network's round trip | Windows add 16 idle round trips, except for 0.25 s after a backlog in the admission queue | The next two tables |
| Three nodes on probation used the whole budget of degraded nodes, while a fourth caused most refusals | One on probation yields after a quarter of it | It happened 21 times in the noisiest series. Its gain is not measured |

The **probe** is the floor at 40 requests a second for each node, beside the real load. It shows what the network takes at that moment. These runs have the target's load, with Zipf 0.8:

| Reply interval; window | Writes to clients a second | The probe's median, ms | Read median, ms | Reads refused |
|---|---|---|---|---|
| None; 12.5 ms | 27,000, 26,000 | 23, 24 | 39, 42 | 4.0%, 4.7% |
| 4 ms; 12.5 ms | 16,000, 16,000 | 17, 16 | 33, 33 | 1.0%, 2.5% |
| 8 ms; 12.5 ms | 8,800, 8,800 | 11, 12 | 31, 31 | 3.0%, 3.2% |
| **4 ms; 50 ms**, and four times the lookups | 15,000, 15,000 | 15, 15 | 33, 32 | 1.3%, 1.1% |
| An earlier series: none; 12.5 ms | 28,000 | 23 | 37 | 2.2% |
| None; 50 ms | 27,000 | 24 | 37 | 0.50% |
| None; 50 ms, and four times the lookups | 28,000 | 23 | 37 | 0.46% |

**A mistake:** the first version always added those round trips. On a machine that really was too slow, the excess then waited in its admission queue, which refused the busiest accounts, whose retries
took until the load's end. Twelve nodes with 75 clients, at 1.25 times the target's rate, in alternating runs of 5 s:

| Windows add the round trips | Reads refused | Of those, for their account | Read median, ms | Longest read, s |
|---|---|---|---|---|
| Never | 19%, 15%, 14% | 0; 144; 10,297 | 60, 47, 56 | 5.8, 2.3, 5.2 |
| Always | 17%, 9.1%, 13% | 5,446; 64,241; 75,547 | 98, 59, 69 | 5.8, 5.4, 5.5 |
| **Without a backlog** | 12%, 11%, 14% | 0; 11,227; 9,826 | 46, 53, 54 | 2.0, 3.0, 3.7 |

| Not kept | Result |
|---|---|
| A reply interval on the event loop too, at two reads a write | A third fewer packets, but a median of 16.8 ms instead of 16.3 |
| Asking the witnesses to confirm every read | Reads took 18.7 and 19.3 ms instead of 16.6 and 15.5, since the further packets delayed all others |
| A client's batch of at most 2 ms instead of 8 | With the short batch delay, 12.2 ms instead of 13.3, for half as many packets again |
| CUBIC instead of BBR, on six nodes | 18.9 ms instead of 16.8 |

**Wrong guesses:** that 29 peers would multiply heartbeats and confirmations. A node wrote to its peers 5,700, 6,800 and 6,300 times a second in clusters of 6, 12 and 30, since it shares shards with few of them.
And that thousands of connections would slow a failover. With 5,000 clients in 37 processes, 60,000 writes/s and two aged reads each, the median was 11 ms against the probe's 8.6, and the longest call after `kill -9` took 0.6 s.
Each reply was then a packet of its own, so this network cannot carry the target's rate from 5,000 clients, and we did not try.

## Growth

`d31027e9`, before the reply interval, on one set of machines. The three smaller clusters ran at once. Each node gets 6,000 writes a second with Zipf 0.8, and each cell is the median and the p99 in ms.
The **echo** has the same messages without followers. For reads, it and the floor write to a socket at most every 4 ms.

| Writes of 1 KiB | Echo | Floor | Probe | qshard |
|---|---|---|---|---|
| 6 nodes, of which one was degraded | 2.0; 9.6 | 9.6; 28 | 14; 71 | 11; 88 |
| 12 nodes | 1.9; 11 | 7.5; 17 | 6.3; 36 | 7.2; 32 |
| 12 others | 1.8; 17 | 7.8; 20 | 5.5; 21 | 7.0; 30 |
| 30 nodes | 2.0; 13 | 8.9; 94 | 6.5; 35 | 8.6; 39 |

| 20 reads for each write | Clients | Echo | Floor | Probe | qshard's reads | Refused | A node's writes to clients a second |
|---|---|---|---|---|---|---|---|
| 6 nodes, of which one was degraded | 14 | 7.8; 79 | 23; 515 | 6.3; 21 | 16; refused | 1.3% | 8,200 |
| 12 nodes | 30 | 6.8; 19 | 16; 64 | 11; 26 | 21; 71 | 0.09% | 16,000 |
| 12 others | 30 | 7.0; 26 | 16; 38 | 10; 26 | 22; 64 | None | 15,000 |
| 30 nodes | 74 | 8.3; 37 | 26; 1,269 | 25; 60 | 40; refused | 2.7% | 27,000 |

**At the brief's load, nodes keep their rate and their latency,** within 1.4 times the probe's. The p99 of 20 ms is missed at every size, as it is by the probe. **With 20 reads they keep 97% of the rate, but not the latency.**
It follows the packets, which follow the clients: the probe slows down as much as qshard does.

## The second table

`93ce492d`, whose windows always add the round trips, on other machines than the first table's. It also has that hour's cheaper lookups. The host withheld 0.5 to 1 vCPU from the median node, and 3 to 4.7 from the worst.

| Phase, s | Limit, and how it is counted | Half | 90% | Last | Why the last were last |
|---|---|---|---|---|---|
| Start with empty disks: shards serve | 2, as above | 7.8 | 8.5 | 9.6 | Joins took 5.2 s. Manifests share the bucket's request rate with the fill. The last node had a slower machine |
| Nodes have their tables | 15, as above | 24 | 26 | 27 | No tail |
| Flush at 180,000 writes/s: a segment's PUT | 0.35: the mean latency, and 7 MB at 90 MB/s | Under 0.5; mean 0.39 | Under 1 | Under 1 for 99.9% | The bucket's latency |
| `kill -9` at that rate: 170 shards serve | 0.14: that run's map PUT, and three round trips | 0.24 | 0.43 | 0.44 | A slower machine took 0.23 s to index and commit. The longest write took 0.52 s |
| A feed is cut off, with two aged reads a write: 1,281 shards serve | 0.8: 0.6 s of silence, and that run's PUT | 1.4 | 1.5 | 1.8 | Counted from the order to cut, which takes up to 0.7 s. The last had a slower machine |
| Those shards' calls have all ended | The same | | | 4.4 | A backlog of 1.5 s, on nodes with up to twice their share or half of their vCPUs. The p99 was back near its level after 4 s, and no call failed |

| Request, ms | Probe: median; p99 | Median | p99 | Where the median one waits | Where those from p98 to p99 wait |
|---|---|---|---|---|---|
| 180,000 writes/s of 1 KiB, Zipf 0.99, three runs | 7.0, 7.8, 8.1; 54, 52, 60 | 8.6, 9.5, 10.4 | 47, 54, 63 | Followers 5.7 to 7.0 (means) | Three nodes had 56 to 59% of the commits over 20 ms. They lacked 2 to 4 vCPUs |
| `b7af77ae`, alternating with those | 5.7, 6.5, 6.3; 25, 67, 88 | 9.9, 10.3, 10.6 | 30, 61, 97 | Followers 6.6 to 7.3 | |
| Aged data with two reads a write: the reads | 13; 77 | 21 | 303 | Client and network 11, followers 8.0, lookup 1.2 | Client and network 98, a late generator 33, followers 13 |
| The target, Zipf 0.8: the reads, three runs | 17, 16, 19; 56, 49, 88 | 35, 36, 42 | 2.2%, 4.0%, 5.2% refused | Followers 14, lookup 3.3 (means) | |
| `b7af77ae`, alternating with those | 20, 21, 23; 49, 64, 77 | 40, 43, 46 | 4.2%, 5.5%, 6.6% refused | Followers 18, lookup 4.6 | |
| The target with Zipf 0.99 | 21; 94 | 48 | 3.3% refused, and 0.9% of the writes | | |

| The median node's 8 vCPUs | Computing | Kernel | Sending: the tunnel | Withheld | Waiting for disk | Idle | Its event loop: input; timers; output; batch delay |
|---|---|---|---|---|---|---|---|
| 180,000 writes/s | 2% | 3% | 18% | 8% | 0.0% | 64% | 15%; 4%; 7%; 68% |
| With two aged reads each | 8% | 5% | 18% | 10% | 0.0% | 56% | 29%; 5%; 9%; 51% |
| The target | 13% | 7% | 17% | 9% | 0.0% | 50% | 48%; 7%; 6%; 30% |

"The tunnel" is all processor time outside the node's process. On the quietest machines, `d31027e9` took the 180,000 writes/s through a `kill -9` with a median of 6.8 ms and a p99 of 22, against the probe's 5.0 and 21.
On those, a feed's loss left calls waiting for up to 8.2 s, on machines that lacked 3 vCPUs.

### The noisiest machines

`842efb1a` had a set from whose median node the host withheld 1.1 to 1.6 vCPUs, and over 5 from the worst. The floor's p99 was 286 ms. The hardest cases ran there, once each. No answer was wrong.

| Load | Result |
|---|---|
| 180,000 writes/s, Zipf 0.99 | A median of 17 ms and a p99 of 623, against the probe's 16 and 153. 0.4% were refused, all to the ten hottest accounts |
| 600,000 writes/s | A median of 47 ms. 6% were refused |
| The target, three runs; with Zipf 0.99 | 10 to 13% of the reads were refused; 13% |
| The target through `kill -9` | Shards served after 0.34, 0.55 and 0.62 s. 14% of the reads and 3% of the writes were refused. The cluster was not ready for about 15 s after the load |
| The target through a feed's loss | Shards served after 2.5, 2.7 and 3.2 s from the order to cut. The other 20 nodes went on with 170,000 writes/s and 1.7 million reads/s, under half of the reads. The longest read took 16 s |
| Two aged reads a write; through a feed's loss | Calls waited for up to 10 s; 14.8 s. None failed |

## What stands in the way

1. **At the brief's load, the network and the hosts.** Writes take 1.2 to 1.4 times the probe's median and about its p99, while a node uses half a core. Only better machines can show the 20 ms.
2. **At the target, one thread.** The event loop takes 5.5 µs a request on these machines, so a node served 130,000 to 180,000 requests a second with half of its cores idle. The target needs 126,000,
   up to 210,000 beside degraded nodes, and 189,000 after a feed's loss. **So the target is missed:** narrowly without a fault, and by far without a feed. The loop's profile is flat, so reads must bypass it, or a node needs several.
3. **Slow machines outnumber the budget for them.** A machine that lacks 3 vCPUs serves 60,000 to 80,000 reads a second. Only one node in ten may be degraded, and two of them in one copyset give the third 1.7 times its share.
   Shares that follow a node's measured speed would use such machines in part.
4. **Under a lasting overload some calls wait until it ends,** for up to 16 s here, although most are refused at once. The client's retry budget [causes such waits](../decisions/thin-client.md#a-retry-budget-that-a-lasting-overload-never-refills), and now bounds them. That was not measured on these machines again.
   The generator of aged data does not fail fast, so its calls are meant to wait.

Not measured: TLS, runs of over 45 s, and so the steady state of merges, data beyond the page cache, and the target's rate on aged data, which the generators could not send.

## Ten minutes with TLS

**Questions**, written before the machines were borrowed. One machine has an eighth of the cores that they need.

1. What limits 30 nodes of 8 cores at the target's rate on aged data, with TLS, once checkpoints and merges run? Three nodes first show what the generators and the network can carry.
2. What do a kill, a feed's loss and its return cost in that state?
3. What is the write p99 at the brief's spike, beside the bare network's?
