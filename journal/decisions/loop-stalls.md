# What stalls the event loop

## Problem

With six nodes at 180,000 writes/s on one machine, the write p99 was [1.3 to 1.5 times](hedge-budget.md) that of `4fab224`, and over twice
Valkey's. With the same generator for both versions, a new series gave 8.8, 6.6 and 8.2 ms against 8.3, 6.4 and 7.0.

Unless noted, figures are for that load on 32 vCPUs with touched memory, in interleaved runs of 3 or 4 s. Each series had a new virtual machine,
so only figures within a row compare.

## Cause

A trace of context switches (`perf record --switch-events`) showed loops that waited over a millisecond behind another loop, the generator or a
thread of their own process, while other CPUs were idle. These kernels pack threads onto few vCPUs (`sched_vcpu_pack`), and their tick is 4 ms.
The Go runtime also preempts the loop every 10 ms and wakes another thread, so the loop changed threads 16 times a second, and 50 times near saturation.
We infer that the kernel takes each new thread for a light one.

The evidence is that CPUs reserved for the loops (`PIN=1`) take the p99 from 6.7, 6.7 and 7.2 ms to 2.3, 2.0 and 2.1, where Valkey had 4.9, 2.7 and 3.8.
We have no figures for a kernel that does not pack threads.

## Kept

| Change | p99 without, ms | With | |
|---|---|---|---|
| A batch delay from 120,000 frames/s, not only from 200,000 | 10.5, 8.3 | 6.2, 7.2 | Measured with a fixed 150 µs. A timer wakes the loop, so no sender pulls it onto its own CPU. CPU fell from 26.0 to 23.5 µs |
| `SCHED_BATCH` for the other threads, and a time slice of 0.5 ms for a busy loop | 5.4, 5.1, 7.0 | 3.8, 3.7, 4.7 | At 600,000 writes/s on 12 nodes, 14.6, 19.1 and 15.8 ms became 13.6, 16.9 and 13.0. A busy host spoiled the series at low rates and with HTTP, so it applies only while the loop delays batches |
| The tick's visit to the shards, and a flush's announcements, spread over iterations | 2.7, 3.3, 2.4 | 2.3, 2.0, 2.1 | With reserved CPUs, where hedges also fell from 3.1 to 1.7%. Without them no gain shows: 6.1, 8.0, 6.4 against 6.7, 6.7, 7.2 |
| Each generator locked to its thread | 2.9, 2.2, 2.0 | 1.6, 1.4, 1.4 | On 60 nodes at 60,000 writes/s. This corrects the measurement and makes no node faster: the generator's own delay fell from 1.1 to 0.4 ms |

## Rejected

| Attempt | p99 without, ms | With | |
|---|---|---|---|
| The loop polls without sleeping | 11.7 | 11.6 | p50 fell from 1.6 to 0.6 ms, but other threads were still put on its CPU. Hedges tripled |
| The loop locked to its thread | 6.5, 5.8 | 4.5, 4.8 | After each preemption it needs two wake-ups. On a busy host, writes failed in four runs of six, against none of three |
| Only a short time slice for the loop | 6.2, 7.2 | 7.4, 5.7 | |
| Other threads kept off the loop's current CPU | 5.4, 5.1, 7.0 | 5.3, 5.0, 5.1 | Less than `SCHED_BATCH` gains, for more system calls |
| `--loop-cpu`, with other processes free to use that CPU | 5.4, 5.1, 7.0 | 6.5, 7.8, 8.0 | So pinning cannot be the default |
| No garbage collection, as a bound | 6.7, 6.7, 7.2 | 6.2, 4.7, 5.6 | Logs without pointers could gain at most this |

Wrong guess: that the tick was the main cause. It is the longest stall that the node's own code causes, but the kernel's waits hide it.

## 600,000 writes a second

A profile of seven nodes at 40,000 writes/s each, with checkpoints running, on 16 saturated vCPUs:

| Part | Share of the nodes' CPU |
|---|---|
| The loop: appends and acknowledgements from peers | 19% |
| The loop: requests and memtables | 14% |
| The loop: sockets | 10% |
| The loop: building appends, of which `checkHedges` is 3% | 10% |
| The loop: ticks and completions | 5% |
| The S3 client and its sends | 14% |
| Building tables and segments | 7% |
| Writing the disk cache | 5% |
| The collector's workers | 4% |

No function exceeds the 5% of `memmove`. The replication prototype, with no index, checksum or flush, needs 9 to 14 µs a write at such rates, and half of
Valkey's CPU is 12 µs. Ten nodes take 13.9 µs until their first checkpoint, and 12 nodes 18.4 µs over 20 s, which is 1.3 to 2 times that roofline.

| Attempt | Result |
|---|---|
| Fewer nodes, and so larger batches; one run of 20 s each | 15 nodes: 22.7 µs and a p99 of 17 ms. 12: 18.4 µs and 17 ms. 10: 18.7 µs and 108 ms, with 0.35% of the writes failed |
| The full batch delay only at 280,000 frames/s, not 200,000, on 12 nodes | 17.0 against 16.1 µs in three runs of 7 s, with the same p99. Reverted |
| `--commit-policy quorum`, in that series | p99 9.9, 11.7 and 10.2 against 13.3, 17.0 and 15.2 ms. `4fab224` leads by about as much, probably because its marks let a shard commit on two nodes |
| Iterations of 1 ms instead of 0.5, on 10 nodes | 13.1 against 13.9 µs, but p50 rises from 3.5 to 5.0 ms. Not kept |
| Prefetching a shard, its owner and its recipients together | 17.3 to 18.1 against 16.8 to 17.8 µs, on a busy host. Not kept |

`checkHedges` was left as it is, since removing all of it would save 0.5 µs.

## What the older optimizations gain

| | Gain by itself | Decision |
|---|---|---|
| The hash table of request IDs, against Go's map | `BenchmarkWrite` takes 1.69 against 1.74 µs, which is within the spread. A request takes 49 to 57 B against 49 to 85, at six sizes of window | Kept for memory, which counts against the memtables' limit |
| The other two hash tables | None | [Removed](heads.md#the-cpu-of-a-read) |
| Prefetches for a write | `BenchmarkWrite` takes 1.59 against 1.69 µs. Ten nodes take 13.9 and 14.0 µs against 13.9 and 14.6 | Kept, since they gain 0.6 µs [on a loaded machine](heads.md#the-cpu-of-a-read) |
| Prefetches for lists, checkpoints and merges | [15 to 50%](heads.md#the-cpu-of-a-read) | Kept |
| Huge pages, and touching them ahead | [Each halves the p99](memory.md#memory-that-was-never-touched) in one setting | Kept |
| `--loop-cpu` on a reserved CPU | A third of the p99, as above | Kept, and off by default |

## Result

[The second version's figures](../measurements/second-version-figures.md#one-machine) have the final series: `c65dea1` on 6 and 12 nodes, and `eb67f7a` on 60. Both versions ran under the current generator.
Valkey ran for 10 and 12 s, under a generator of its own that pipelines `SET`. The host was busy during the first two rounds on 6 and 12 nodes.

| Aim | Result, round by round |
|---|---|
| At 180,000 writes/s, no higher a p99 than `4fab224` | Met: 0.7 to 0.9 times |
| Half of Valkey's p99 there | Missed: 1.1 to 1.5 times. With reserved CPUs, which Valkey did not get, 0.3 to 0.7 |
| At 600,000 writes/s, half of Valkey's CPU | Missed: 0.8 to 0.9 times |
| No higher a p99 there | Missed: 0.9 times on the busy host, and 3 times in the quiet round. It is also 1.1 to 1.5 times that of `4fab224` |
| Twice its highest rate under 20 ms | Missed: both end near 600,000 writes/s |

Other series of three runs, with the p99 in ms:

| | This version | `4fab224` | Valkey |
|---|---|---|---|
| `489150d` on a mostly quiet host: 6 nodes, 180,000 writes/s | 4.1, 4.7, 3.7 | 7.7, 10.2, 7.1 | |
| 12 nodes, 600,000 | 31, 19, 20 | 17, 16, 12 | |
| `c657266` on a busy host: 60 nodes, 60,000 | 10.8, 8.1, 2.1 | 1.5, 23, 2.0 | |
| 60 nodes, 180,000 | 31, 17, 11 | 35, 26, 10 | |
| 15 nodes, 700,000 | 59, 22, 26 | | 3,310, 2,359, 66 |

On the busiest host, `66b4d1b` failed 0.006%, none and 1.8% of 600,000 writes/s in three runs of 5 s.

## The loop in the Go scheduler

The sections above treat the loop's changes of thread as given. A temporary build recorded every long iteration with its thread, its CPU time and the
collector's phase. With checkpoints running, the loop lost its processor for 20 to 45 ms about once a second in the cluster, mostly just after it had spawned 20 to 150 tasks.
A `go` statement queues on the caller's processor, busy processors steal nothing, and the loop's next preemption put it behind all of them.

Two changes address that. The loop calls the runtime's `goyield` every 3 ms, which renews its time slice without the global queue or a wake-up. And it passes its
tasks through an eventfd to a launcher, which starts them on another processor. Write p99 in ms, at 180,000 writes/s on six nodes unless noted:

| | Neither | The yield | Both |
|---|---|---|---|
| Before the first checkpoint | 4.6, 6.0, 5.1 | 3.2, 4.0, 3.3 | |
| Switched each second within a run; the median 100 ms | 4.4, 4.6, 4.4 | 3.3, 3.7, 3.1 | |
| Checkpoints running (`--processors 4 --memory-limit 1536MiB`); the last cell is the next series | 8.1, 7.3, 8.6 | 11.8, 6.5, 10.0 | **4.9, 3.8, 3.6** |
| Its p99.9 | 24, 32, 39 | 41, 24, 49 | 17, 11, 12 |
| Its changes of thread in a run | 127 to 165 | 115 to 279 | 5 to 15 |
| Eight nodes on two cores each, TLS, 100,000 writes/s; `7c1268b`, on a busier host, against `600d324` | 10.6, 17, 22 | | 3.7, 3.1, 2.5 |
| The same with a SIGKILL | 357, 464, 433 | | 287 with 705 failed writes, 265, 365 |
| The aged rehearsal's `spike` | 3.7, 3.0, 5.1 | no gain, in another series | 2.7, 2.5, 2.9 |
| Its `uniform` at twice the rate on 16 cores, nine runs | 4.3 to 6.6, once 27 | | 4.3 to 5.2, once 164 |
| 12 nodes, 600,000 writes/s, where `4fab224` had 17, 24, 35 | 19, 169, 15 | no gain, in another series | 18, 122, 11 |
| Its p99.9 | 33, failed, 37 | | 136, failed, 72 |
| Its failed writes; `4fab224` had none | 0, 56,470, 0 | | 8,578, 21,027, 0 |

Both are kept. They cost about 5% of CPU at 180,000 writes/s, probably because batches are smaller. At 600,000 the p99.9 became worse, and we did not find why.
There a loop is busy for 70 to 80% of the time, with a flat profile of cache misses. The 164 and 27 ms were adjacent runs, and did not recur in six more pairs.

| Further attempt | Result |
|---|---|
| No batch delay, with the yield | p50 halves, but the p99 is 8.0, 5.7 and 9.1 ms, at a quarter more CPU |
| A time slice of 0.1 ms; writing a peer's replies right after its read | 3.5, 3.8, 3.8; 3.8, 3.3, 3.1 ms, against the second row's 3.3, 3.7, 3.1 |
| No `SCHED_BATCH` or time slice | 4.0, 3.2, 3.6 ms there. Their gain is now within the spread |
| Collecting at three quarters of the way to the heap's goal | 5.4, 3.9, 4.2 ms against the third row's 4.9, 3.8, 3.6 |
| Raw system calls for the eventfds | 4.2 and 5.3 against 4.5 and 4.4 ms. A busy host spoiled the other three pairs |

Wrong guess: that the collector causes the tail at 600,000 writes/s. It marks for under 1% of the time there.

The only new series against Valkey had a busy host: its vCPUs waited 157 to 265 s in each round of Valkey and `4fab224`, and 201, 1 and 3 s in ours. So it shows no lead.
At 600,000 writes/s we failed 18%, 0.1% and 0.3% of the writes, `4fab224` 9 to 16%, and Valkey none, with a p99 of 75, 17 and 958 ms. The aims against Valkey remain missed.
