# The data path, and how far it is from the roofline

## Roofline

For one 1 KiB write with no batching: 6 messages (request, 2 appends, 2 replies, reply), so 5 sends and about 5 wake-ups on the
nodes. The bytes are copied about 15 times: 5 times by the kernel for replication, 2 times into send buffers, 3 times into logs, and
about 5 times for the segment and the table, before any compaction. A prototype of replication alone, with no index, checksum or
flush, gives the floor on this kind of machine:

| | Prototype | qshard | Ratio |
|---|---|---|---|
| 60 nodes, 180,000 writes/s: CPU a write, p99 | 104 µs, 6.5 ms | 104 µs, 4.9 to 5.2 ms | 1.0 |
| few nodes at a high rate: CPU a write | 9 to 14 µs | 17 µs | about 1.5 |

With 60 nodes the cost is the kernel's: a wake-up with an inter-processor interrupt for almost every message. The second row is
where the work that the prototype omits shows.

## One epoll loop

The prototype had shown that a goroutine for each connection on several processors costs twice as much as one thread, and that
gRPC streams add half at saturation. But one processor for the whole process would let a compaction block the write path for 10 ms.
So one goroutine owns all sockets and state, and everything else runs beside it. We did not build the goroutine version of the node.

TLS runs on the loop too. `crypto/tls` treats a timeout of the underlying connection as temporary, so it can read from and write to
memory buffers.

## Steps

Each row is one change. The runs were on a shared machine unless noted, so only large differences count.

| Change | Effect by itself |
|---|---|
| `runtime.Gosched` every 8 ms, so that the loop is not preempted inside `epoll_wait` | Wrong guess: an idle 60-node cluster still made 105,000 context switches a second. The runtime's monitor polls every 20 µs after it takes back a processor. |
| `epoll_wait` as a raw system call, which keeps the processor | 21,000 switches a second when idle. Kept. |
| 4 processors a node instead of 32, when 60 nodes share a machine | p99 at 60,000/s 5.8 against 18.3 ms, one noisy pair. `dev` passes `--processors`. |
| Bounded admission to the disk cache | Its writes fell from 12% of the nodes' CPU to 5%. |
| Probing a random-looking block before compressing it | Compression fell from 5% to about 2%. |
| The log's end, its size and its predecessor kept in the shard's struct | Removes reads of cold entries that were about 4% of the profile. Not measured afterwards. |
| All of the above and [the memory changes](memory.md), on a quiet machine | 60 nodes at 180,000/s: p99 7.2 to 9.1 ms before, 4.9 to 5.2 after; CPU 110 to 104 µs. |

## Waiting for a batch

`--batch-delay` makes the loop sleep between iterations. One run each:

| Nodes, writes/s | Delay | p50 | p99 | CPU a write |
|---|---|---|---|---|
| 6, 180,000 | none | 0.67 ms | 2.6 ms | 27.3 µs |
| | 0.3 ms | 1.46 | 3.4 | 22.1 |
| 9, 400,000 | none | 1.02 | 7.9 | 26.3 |
| | 0.5 ms | 2.91 | 12.1 | 21.5 |
| 60, 180,000 | none | 2.39 | 17.1 | 91.7 |
| | 1 ms | 2.87 | 9.5 | 75.2 |

The 60-node pair had 600 MiB nodes, which refused over 0.1% of the writes in both runs. The delay saves 18% of the CPU and costs
latency unless nodes compete for cores. Latency ranks higher, so a node delays by itself only [at high frame rates](loop-stalls.md).

## From 450,000 to 850,000 writes a second

Once the [generator](load-generator.md) and [storage](storage-cpu.md) were cheaper, 15 nodes sustained 900,000 writes/s at 17.6 µs, with a
p99 of 119 ms. So the limit was the tail, at a time when a third of the CPU was idle. Each row is one run of 15 to 22 s on a quiet machine,
with 3 or 4 GiB a node, preallocated.

| Nodes, writes/s | Change | p50 | p99 | CPU a write |
|---|---|---|---|---|
| 12, 700,000 | none | 4.9 ms | 47 ms | 19.0 µs |
| | kernel time slices of 0.2 ms | 6.6 | 61 | 19.0 |
| | nice -15 for the loop's thread | 3.2 | 46 | 19.6 |
| | a CPU for each loop | 2.0 | 27; 67 in a noisier run | 20.8 |
| | that, and 8 processors instead of 4 | 2.0 | 33 | 21.8 |
| 15, 800,000 | a CPU for each loop | 2.1 | 30 | 22.5 |
| | that, and iterations of 0.5 ms | 3.2 | 21 | 18.0 |
| 15, 1,000,000 | both | 4.0 | 153 | 16.2 |
| | and 4 peers a node instead of 8 | 4.3 | 192 | 15.7 |
| | and 8 processors, with 8 peers | 4.0 | 66 | 16.3 |
| 18, 1,000,000 | a CPU for each loop, iterations of 1 ms | 6.2 | 100 | 16.0 |

- **The kernel stacked threads.** The nodes' threads waited 0.25 s on a run queue for each second that they ran, beside idle CPUs. Priorities
  did not help. Pinning halved that wait, and cut the p99 of the median 100 ms from 29 to 12 ms. It is `--loop-cpu`, and off by default.
- **Sends were 37% of the CPU** at 45,000 writes/s a node, since each iteration wrote a few frames to 8 peers. With iterations of 0.5 ms they
  are 8%. That is now automatic at such rates.
- **The collector's write barrier** explained the remaining spikes. With pinned loops, two thirds of the time in iterations over 5 ms fell
  within marking. Our guess was assists, but the profile showed barriers on every read of a `codec.Decoder`, which resliced its buffer.
  With an offset, the decoder left that profile. The change was not timed alone; barriers on appends to logs remain.
- **Fewer peers** saved 3 to 12% of the CPU and no tail, and would put a dead node's shards on fewer successors. We kept 8.
- **Prefetching the shards of all frames of a read** (commit `9614b7c`) gave 16.7 to 17.1 µs against 16.8 to 18.1, in three alternating
  pairs. That is within the spread, so it was removed.
- **Another checksum** would save nothing: CRC-32C takes 74 ns for an append, IEEE 51 ns and xxhash 83 ns.

## What the bounds on overload cost

The [bounds on an overloaded node](overload.md) divide one read budget among ready clients, refuse heavy accounts on a congested shard, and
checkpoint a shard once its node's stream has grown by a span. `6623aa3` is before them and `d1df799` after. Three alternating runs each, with default flags:

| | Before | After |
|---|---|---|
| 15 nodes, 700,000/s: p99 | 30.1, 17.0, 16.1 ms | 27.7, 16.7, 15.5 ms |
| CPU a write | 21.0, 18.8, 18.7 µs | 21.6, 19.6, 19.1 µs |
| PUTs a second | 339 to 342 | 613 to 616 |
| 60 nodes, 180,000/s: p99 | 7.1, 6.9, 5.0 ms | 7.7, 5.2, 4.7 ms |
| CPU a write, and PUTs a second | 113 to 116 µs, 67 to 70 | 113 to 115 µs, 67 to 71 |
| Other accounts' p99 beside a hot spot | 3.0 to 3.8 ms | 3.3 to 3.7 ms |

Nothing was refused. The changes were not timed apart, but the PUTs follow the span: it was 20 windows here, and with 14 the same load makes 780 to
790 a second. The runs on 60 nodes are too short to reach the span.

The p99 at 700,000/s has been worse in the six runs with 14 windows, from 18 to 515 ms. They were on other hosts, where Valkey's was worse too, from 16 ms
to 3.8 s. We did not alternate 14 with 20, so a cost in the tail is not excluded. The 515 ms came with one outage of 1.0 s, whose cause we did not find.

## Against the baseline

While both spoke one protocol, the tag `baseline` ran under the current generator. In three alternating runs its p99 was 3.5 to 3.7 ms at 60,000 writes/s
and 9.9 to 11.1 ms at 180,000, against 2.7 to 2.9 ms and 5.7 to 8.8 ms for the code of that time (`98da050` to `fc669e0`). The gain in steady latency is
small because 60 nodes on one machine were near the roofline from the start.

That code also gave these figures, in runs of 30 s on several hosts. They show how the tail grows with the rate:

| Writes/s | qshard, 15 nodes, default flags | qshard, tuned | Valkey |
|---|---|---|---|
| 600,000 | p99 14.4 ms, 24 µs a write | | 12.8 ms, 23 µs (8 primaries) |
| 650,000 | | | 295 ms (8 primaries, busy host) |
| 700,000 | 20.0 ms, 20 µs | | 13.4 ms, 22 µs (10 primaries) |
| 800,000 | | 15.1 ms, 18 µs | not sustained (12 primaries, busy host) |
| 850,000 | | 17.6, 18.8, 19.4, 20.0 and 36.5 ms; 17 to 18 µs | |
| 900,000 | | 21.2 ms, 17 µs | |

## What is left

The aim was twice Valkey's rate at half its CPU, and [the result](../measurements/first-version-figures.md#highest-rate-against-valkey) is at most 1.2 times at
three quarters. A million writes a second are sustained, but then the nodes, the stand-in and the generator take over 80% of the machine,
and the tail passes 60 ms. About half of our CPU is flushes, tables and their garbage, which Valkey does not do. The loop's half is flat: its
largest parts are system calls (a quarter) and cache misses on followers' logs (a sixth).

With default flags, stalls of 300 to 550 ms hit all shards of a six-node cluster at a takeover. The profile showed 30% of the CPU clearing
fresh pages, which this virtual machine supplies slowly. `--preallocate` exists for that.

Not tried: follower logs without pointers, one table object for many shards, and io_uring.

## What pinning gains by itself

Quiet machine, runs of 5 to 7 s.

| | p50 | p99 | CPU a write |
|---|---|---|---|
| 6 nodes, 180,000 writes/s, default | 1.5 to 2.1 ms | 11.5, 65, 17 ms | 27 to 39 µs |
| `--loop-cpu`, with all other processes kept off those CPUs | 0.6 | 4.9, 5.0, 5.0 | 32 |
| The same load on a heap of small pages, default | 2.2 to 2.4 | 20, 17, and one collapse of the generator | 27 |
| `--loop-cpu` alone | 1.1 to 1.2 | 326, 12, 15 | 28 to 29 |
| A time slice of 0.1 ms for the loop's thread | 2.1 to 2.6 | 18, 13, 17 | 25 to 26 |
| 12 processors instead of 5 | 1.7 to 2.3 | 12, 17, 21 | 25 to 27 |
| 12 nodes, 36,000 writes/s, small pages, default | 0.7 | 2.6, 2.3, 2.6 | 119 to 126 |
| `--loop-cpu` alone | 0.5 | 2.4, 2.3, 2.2 | 141 to 144 |

The flag stays, because it more than halves the tail at a high rate. It cannot be the default: most of that gain needs other processes kept off the CPU,
which a node cannot arrange.

## Against Valkey, at `92ecf50`

Default flags, touched memory, three alternating runs of 7 s. The host was busy during the first runs of `4fab224` and Valkey.

| | `92ecf50` | `4fab224` | Valkey |
|---|---|---|---|
| 180,000 writes/s: p99 | 11.0, 12.1, 13.5 ms | 50, 7.6, 9.5 ms | 3.5, 2.8, 2.9 ms, in another series |
| CPU a write | 26 to 27 µs | 29, 21, 21 µs | 42 µs |
| 600,000 writes/s: p99 | 201, 207, 40 ms | 3,092, 16, 19 ms | 754, 12.7, 7.4 ms |
| CPU a write | 25 to 26 µs | 29, 24, 24 µs | 28, 24, 25 µs |
| Failed writes | 0.5%, 0.4%, none | none | none |

Both aims are missed, and this commit is slower than `4fab224`. It hedged a fifth of all writes with no fault, which is the likely cause but was not isolated.
At 180,000 writes/s the loop's profile is flat: peers' frames take 28% of a node's CPU, requests 21%, building appends and hedges 14%, sockets 13% and the tick 7%.
The replication prototype needs 9 to 16 µs a write, so half of Valkey's 24 µs would leave almost nothing for indexes, checksums and flushes.
