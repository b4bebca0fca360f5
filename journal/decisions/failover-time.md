# Failover time

## Problem

After `kill -9` at 180,000 writes/s the median outage was 0.60 s, against an aim of 0.5 s. The logs of four kills divide it so:

| Step | Time |
|---|---|
| Kill to the controller's decision | 14 to 38 ms |
| The PUT of the map | 329 to 479 ms |
| Spread of the map, recovery, the clients' retries | the rest: about 55 to 260 ms |

The floor is one conditional PUT, because an epoch exists only once its map is stored. The stand-in draws its latency uniformly from 50 to
500 ms. A routine update was also in flight for much of the time after an earlier fault, and a failover waited for it.

Wrong guess: that the kernel frees a killed process's gigabytes before it closes its sockets, and so delays detection. Detection took 10 to 31 ms.

## Options

| Option | Verdict |
|---|---|
| Three identical PUTs at once | Chosen. The median of the fastest of three is 143 ms, against 275 ms, by calculation. Five would give 108 ms. |
| Race them inside the S3 client | Not built. It needs a flag on the request, and the simulator would not run it. Three tasks that call the ordinary swap need nothing new. |
| Start while a routine update is in flight | Chosen. Both replace the same version, which is the case of two controllers. If the routine one wins, the failover starts again at once. |
| Cancel the routine update | It may still be applied, so the same code would be needed. |
| Fewer routine updates | Chosen: see "Churn" in [controller.md](controller.md). |

A loser gets 412, reads the map back and finds its own bytes, as after a lost reply. A 409 is retried after a random delay. An urgent update
therefore costs two more PUTs and two GETs. The gain needs independent latencies, which the stand-in has; it was not measured on S3.

The first version decided about members again after losing to a routine update. That would restart the 3 s delay before an eviction for a
broken link, so the decision is now kept.

## Result

60 nodes on one machine at 180,000 writes/s, with `scripts/benchmark`. Before is `b39f470`. After adds only this, and the changes in
[controller.md](controller.md). Other jobs shared the machine; in the alternating runs the load generator's own p99 delay was up to 335 ms.

| Longest outage of any account | Before | After |
|---|---|---|
| One run each, 4 and 5 kills of owners | 0.46 to 0.72 s, median 0.62 s | 0.19 to 0.51 s, median 0.29 s |
| Of that, from the decision to the stored map | 329 to 479 ms | 102 to 276 ms |
| Three alternating runs each, 9 kills of owners and 3 of the controller | 0.42 to 1.07 s, median 0.63 s | 0.20 to 0.88 s, median 0.42 s |
| The other shards' p99 in those runs | 17 to 345 ms, median 56 ms | 28 to 245 ms, median 39 ms |

Of the two worst outages after the change, one lost to a routine update and then drew a slow PUT (286 and 428 ms). In the other the map was
stored after 437 ms, and I did not find what took the rest. The other shards' p99 was 9 to 41 ms in the quieter run, so its aim of 20 ms is not
shown to be met.

In the fourth kill of each alternating run, that of the controller, 218 to 1,434 writes were refused by both builds. Two kills of the controller on
a fresh cluster refused none. The cause was not established.

## On a machine of its own

With nothing else on the machine, seven kills at 180,000 writes/s took 0.14 to 0.59 s, with a median of 0.21 s, and the other shards' p99 was 7 to 10 ms.
So the misses above came with the shared machine. On six nodes at 60,000 writes/s, where every node takes over shards, the other shards' p99 was 20 to 44 ms,
and up to 550 ms on memory that was never touched. Both are from commits `98da050` to `fc669e0`.

The [bounds on an overloaded node](overload.md) did not slow a failover. In three alternating runs the outage was 0.21 to 0.28 s before them (`6623aa3`)
and 0.15 to 0.22 s after (`d1df799`), which is within the spread of one PUT. [Performance](../measurements/first-version-figures.md#failover-on-one-machine) has the current figures.

## Silent nodes

A silent node cost 1.1 to 1.4 s, and storms on 60 machines 2.1 to 3.8 s. The aims are 1 s for one node, 1.5 s for five and 2 s for a feed, without a false failover.

The local figures are from 12 nodes with 816 shards, on 12 cores of a shared machine whose load average was 45 to 180. `qshard bench --timeline` sent 18,000 to 30,000
writes/s with two reads each, and nodes got SIGSTOP for 5 s. The controller logs the duration of each update, which divides an outage into these steps:

| Step, for one node | `423436e` | Now |
|---|---|---|
| Until the decision | about 1,000 ms | 640 to 740 ms: the timeout, and two ticks of up to 50 ms |
| Plan and PUT | 70 to 330 ms, by subtraction | 62 to 309 ms |
| Recovery, routes and retries | 50 to 160 ms | 20 to 80 ms |

| Change | Gain by itself |
|---|---|
| A node that no peer hears is marked down after 600 ms | Longest write: 1,128 to 1,342 ms before, 786 to 981 ms after, in three pauses each |
| Successors index a late owner's logs from 300 ms on | After the map: 82 to 96 ms without, 21 to 38 ms with, in three pauses each. The run without had a busier machine |
| Five racing PUTs instead of three | By calculation only: the median falls from 143 to 108 ms, and the p90 from 291 to 216 ms |
| A sole survivor with the whole log starts active | It saves a second PUT, which took 91 to 290 ms. Unlike the [reverted version](recovered-tail.md), it excludes recoveries that read a stream |
| Not kept: no backfill until the new epoch is durable | No difference: 22 to 27 ms after the map, against 21 to 38 |

| Longest write, ms; two runs each, one of them for the controller | One node | Two | A feed of four | The controller |
|---|---|---|---|---|
| `423436e` | 1,128 to 1,377 | 1,351; 1,523 | 1,423; 1,805 | 1,245 |
| Now | 753 to 1,048 | 855; 935 | 924; 879 | 1,289 |

In these runs of the new version, p99 was at its normal 3 s after each pause and return. The one write of over a second drew a PUT of 309 ms.

| Not built | Reason |
|---|---|
| A timeout for each link, from its own delays | Two lost packets silence a link for 600 ms, and a link's history is too short to predict that. The controller sees the stalls of all nodes, and one peer that hears a node vetoes the early failover |
| Successors index all the time | It costs the index's memory and 2 to 4 µs for each write, and the wait for the map already covers the work. It does not after `kill -9`, so this was [built later](indexed-successors.md) |
| Store the map early, and announce it only after the timeout | It hides the PUT, but a node that resumes then needs another epoch |
| An early failover of the controller | Its successor has no history of stalls, and no reports until the others suspect the controller |

Wrong guess: that silence equals the stall. An idle link adds up to one heartbeat interval, so an idle cluster waits 200 ms more.

A node's first stall of 0.65 to 1 s causes a failover unless a shorter one was seen before it. `--silence-timeout` is for such networks. Two stalls of 750 ms within 4 s
count as slow links, and evict the node as they did before.

On 60 machines at the spike, in one run, ordinary accounts waited at most 0.9 s for one node, 2.4 s for five and 1.8 s for a feed. No failover was false, although single links
often stalled for 100 to 400 ms. The five miss their aim. Their map was stored about 1 s after the pause. The hottest accounts were then refused for congestion, so the
likely cause of the rest is their backlog on the new owner's link. That was not isolated.
