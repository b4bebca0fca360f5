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

Those runs had no TLS, lasted at most 45 s, and could not send the target's rate on aged data. The next section has all three.

## Ten minutes with TLS

**Questions**, written before the machines were borrowed. One machine has an eighth of the cores that they need.

1. What limits 30 nodes of 8 cores at the target's rate on aged data, with TLS, once checkpoints and merges run? Three nodes first show what the generators and the network can carry.
2. What do a kill, a feed's loss and its return cost in that state?
3. What is the write p99 at the brief's spike, beside the bare network's?

### The run

`0c9e5fb1`, with default flags, TLS and tokens, on 30 nodes of 8 vCPUs in six racks on three feeds. The load had 40 such machines, and the stand-in 11 small ones. The aged data was 450 million records of 900,000
accounts, in 54 GB. After 70 s of the brief's spike, which filled the logs, came **600 s at the target's rate**: 180,000 writes/s with 20 reads each. The controller was killed after 202 s and restarted 30 s later.
A feed was cut off and killed after 342 s, and restarted 100 s later. The nodes made 15,000 checkpoints and 1,800 merges. Each row is one run.

**These machines were as noisy as the noisiest above.** At the target, the host withheld 1.2 vCPUs from the median node, over 2 from eight, and about 4 from three. Memory that a guest frees goes back to the host, and
touching it again takes 9 µs a page. The **probe** is the floor above, at 33 requests a second from each generator's machine, without TLS.

| | The target | This run | Why |
|---|---|---|---|
| Reads | Not specified | `--mix newest`: gets and pages among a collection's 10 highest keys, 1.7 KB a reply | The main benchmark's pages average 5.7 KB, or 21 GB/s. At 8.8 GB/s the probe's median was already 33 ms |
| Clients | 5,000 processes | 80 in 40 processes | Each reply would be a packet of its own, as above |
| Data | 200 TB, and disks for a third | 54 GB, all on disk | A machine has 24 GB of free disk |
| Skew | Not specified | Zipf 0.75 | The hottest account then has 0.8% of the calls. With 0.99 on so few accounts it has 7%, or two nodes' load |

**No answer was wrong** in 2.3 billion calls, of which 1.7 billion were answered. No loss was reported. In samples 5 s apart, the oldest unflushed write was 3.6 s old, and memory stayed under 84% of the limit.

| Phase, s | Limit, and how it is counted | Half | 90% | Last | Why the last were last |
|---|---|---|---|---|---|
| Start with empty disks: shards serve | 2, as above | 5.8 | 6.3 | 7.5 | The first target took 3.8 s. One node's query phase took 3.4 s, and most others' 2 |
| Nodes have the tables of their shards, in samples 5 s apart | 15, as above | 34 | 44 | 69 | Not traced. Degraded nodes' shards moved meanwhile |
| Flush at the target: a segment's PUT | 0.3: the mean latency, and 2.4 MB at 90 MB/s | Under 0.5; mean 0.33 | Under 1 | Under 1 for 99.9% | The bucket's latency |
| `kill -9` of the controller at the target: 160 shards serve | 0.27: that run's map PUT, and three round trips | 0.44 | 0.48 | 0.57 | A slow machine took 0.12 s to index and commit |
| A feed is cut off at the target: 1,344 shards serve | 0.9: 0.6 s of silence, that run's PUT, and three round trips | 2.1 | 2.2 | 2.5 | Counted from the order to cut; the map was stored after 1.8 s. The last node took over 145 shards |
| `kill -9` with two reads a write: about 160 shards serve | 0.45, counted alike | 0.73 | 0.79 | 0.82 | No tail |
| A feed with the controller, at that load: 1,413 shards serve | 0.9 | 2.1 | 2.2 | 2.3 | A machine that lacked 5 vCPUs |

"Two reads a write" is a further 200 s of the main benchmark's mix on the same cluster, at 180,000 conditional writes/s. It ran with `--used`, which accepts records of earlier loads.

| Request, ms | Probe: median; p99 | Median | p99 | Failed | Where the median one waits | Where those from p98 to p99 wait |
|---|---|---|---|---|---|---|
| The target, 140 s without a fault: writes | 20; 113 | 39 | 2,900 | 0.07% | Followers 19, client and network 18 | Queues 900, a late generator 730 |
| Its reads | | 59 | | **24%** | Followers 15, client and network 13, queues 3.6 | Their timeout |
| The 30 s after the kill: writes; reads | 19; 110 | 44; 70 | 2,400 | 0.04%; 20% | | |
| The 90 s without a feed | | 55; failed | | 0.85%; **53%** | | |
| The last 120 s | 19; 107 | 39; 58 | 8,500 | 0.44%; 24% | | |
| Two reads a write, 45 s without a fault: writes | 27; 175 | 40 | 640 | None | Followers 19, client and network 17 | Client and network 200, queues 190, followers 84 |
| Its reads | | 38 | 1,100 | None | Followers 18, client and network 16 | Queues 400, client and network 270 |

A failed call counts as 20 s in the percentiles, but with its real time in the columns of waits. "Queues" are the client's wait for credit and the owner's admission queue.

**The failures overstate what the nodes refused.** 95% of the failed reads were never sent, because their generator had 100,000 pending. Calls to a few slow nodes fill that bound, and the generator then
drops reads for healthy nodes too. Callers that fail fast would lose fewer; that was not measured. From minute to minute, three nodes had 37 to 79% of the calls that took over 5 s.

| The median node's 8 vCPUs | Computing | Kernel | Sending: the tunnel | Withheld | Waiting for disk | Idle | Its event loop: input; timers; output; batch delay |
|---|---|---|---|---|---|---|---|
| The brief's spike | 4% | 4% | 17% | 20% | 0.0% | 53% | 22%; 6%; 10%; 50% |
| Two reads a write | 13% | 6% | 13% | 26% | 0.3% | 36% | 36%; 10%; 9%; 40% |
| The target: it serves 101,000 requests/s | 23% | 7% | 12% | 14% | 0.1% | 40% | 46%; 12%; 9%; 28% |
| Without a feed: 99,000 | 27% | 7% | 14% | 14% | 0.1% | 33% | 54%; 17%; 10%; 15% |

In the profiles of eight nodes at the target, the loop spends 37% on clients' requests, 14% on peers' frames and 13% in system calls. Of the first, over half fixes the views of reads.

### Before and after the work on the loop

| The first 40 s at the target, on the same machines | `5766b77d` | `0c9e5fb1` |
|---|---|---|
| Requests answered a second, of 3.78 million | 2.28 million | 3.06 million |
| Failed reads; writes | 42%; 0.13% | 20%; 0.02% |
| Write median; p99, ms | 47; 7,000 | 41; 1,700 |
| The probe's | 22; 109 | 21; 94 |
| On the 12 owners that lacked under one vCPU: the loop's time for a request; the process's, µs | 7.5; 27 | 5.4; 22 |
| Withheld from the median node, vCPUs | 1.5 | 1.1 |

This is one pair, seven minutes apart, and only the newer one followed the spike. On three quieter machines with 32 clients, `bfbb2454` held 126,000 requests a second each for two minutes without a failure, at a median
of 19 ms against the probe's 9.

An earlier run of `5766b77d` took eight minutes on another 30 machines, with the main benchmark's mix and only 8 reads a write. Its loops were full at 55,000 to 70,000 requests a second. 2.8% of the reads failed before the
kill, and 41% without a feed. At the target's rate with `--mix newest`, 28% failed. No answer was wrong.

### The brief's spike

180,000 writes/s of 1 KiB, for 20 to 60 s, with TLS.

| Commit and accounts | Median, ms | p99, ms | The probe's | Refused |
|---|---|---|---|---|
| `5766b77d` on the earlier machines, Zipf 0.99 | 15 | 62 | 11; 56 | None |
| `5766b77d`, Zipf 0.99 | 31 | 190 | 27; 128 | None |
| `0c9e5fb1`, Zipf 0.99 | 24 | 406 | 21; 153 | 0.002% |
| The same, 70 s after a feed's return | 29 | 890 | 26; 196 | 0.8% |
| `0c9e5fb1`, uniform | 18 | 124 | 16; 107 | None |

**The 20 ms could not be shown:** the bare network missed it by a factor of 3 to 10. The medians are 1.1 to 1.3 times the probe's. With Zipf, the newer commit's p99 is 2.7 and 4.5 times the probe's, and the older one's 1.1 and 1.5.
A hot account on a slow machine would explain that, since the uniform run has 1.2. **These runs do not exclude a regression.**

### Faults

| Fault | State |
|---|---|
| A target for a hot spot outlasted it by twelve minutes, and left one node a single shard | [Fixed](../bugs/target-outlasts-hot-shard.md). The later run adopted no such target, so only the unit test shows the fix |
| Slow machines outnumber the budget of three degraded nodes, and trade it: 34 degradations in the ten minutes. In the earlier run, a node that lacked 5 vCPUs showed no delays while it was in quarantine. So it yielded to a milder one, and for 5 s had 116 shards that it could hardly serve | Open. It needs shares that follow a node's measured speed |
| With two reads a write, a feed's loss raised the write p99 to 5 to 7 s for 20 s, and its return to as much as 8.6 s. 132 of 36 million writes and 13,000 of 75 million reads reached their timeout of 20 s | Open. The two nodes with most of the slow calls had loops over 90% busy at only 25,000 requests/s, and one of them lacked only 0.6 vCPU. No profile covers that time |

### What stands in the way now

1. **Slow machines.** The loop is one thread, so a machine that lacks 2 to 4 vCPUs ends at 30,000 to 100,000 requests a second, with cores idle. Healthy successors of three degraded nodes need 150,000.
2. **Without a feed, the loop.** The survivors need 189,000 each. The best served 116,000, and the median loop was 81% busy. **So the target is still missed on these machines.**
3. **Perhaps the clients' windows.** Nodes with calls that waited over 5 s still had 5 to 15% of their loop in batch delay, and admission queues of a few milliseconds. A call took 40 to 70 ms, and an overloaded node's window covers at
   most 50 ms of a client's rate. This is inferred from averages, and was not isolated.

### The generator

| Change | Effect |
|---|---|
| A sender draws only its own part's accounts. It used to draw all 3.8 million requests a second, and drop the others | 32 generators sent the target's rate, at 35 µs a request with TLS. Its own gain was not measured |
| At most 4,096 idle goroutines stay after a backlog | Scanning stacks had taken 7% of one profile. Not measured alone |
| `GOGC=off`, with a collection after each 4 to 6 GiB in a heap that was touched beforehand | With a limit of 5 GiB, a send's p99 delay was 3 ms, against 88 with the default `GOGC`. A collection stops nearly all calls for 30 to 100 ms |

The rest of the generator's profile is flat, and half of it is the client's and the scheduler's, so the client was not changed. One connection carries at most 100 to 250 MB/s on this network, and a machine over 700.
