# The data path, and how far it is from the roofline

## Roofline

For one 1 KiB write with no batching: 6 messages (request, 2 appends, 2 replies, reply), so 5 sends and about 5 wake-ups on the
nodes. The bytes are copied about 15 times: 5 times by the kernel for replication, 2 times into send buffers, 3 times into logs, and
about 5 times for the segment and the table, before any compaction. A prototype of replication alone, with no index, checksum or
flush, gives the floor on this kind of machine:

| | Prototype | qshard | Ratio |
|---|---|---|---|
| 60 nodes, 180,000 writes/s: CPU a write, p99 | 104 µs, 6.5 ms | 104 µs, 4.9 to 5.2 ms | 1.0 |
| few nodes at a high rate: CPU a write | 9 to 14 µs | 21 to 25 µs | about 2 |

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
latency unless nodes compete for cores. Latency ranks higher, so it is off by default.

## What is left

The profile of 9 nodes at 400,000 writes/s, with a 0.7 ms delay and 25 µs a write, is flat:

| Part | Share |
|---|---|
| `send` and `recv` on the loop | 16% |
| followers: finding the shard, copying and logging the entry | 10% |
| owner: memtable and request ID | 7% |
| owner: shard state, log, encoding appends, commit | 11% |
| building tables | about 10% |
| sending and checksumming segments and tables | about 8% |
| garbage collection | 5% |

The loop's own code is bound by cache misses. With 4,096 shards, one shard is touched every 5 to 10 ms, and megabytes stream through
the cache in between, so a write takes about 20 misses on three nodes. At 50,000 writes/s a node, the loop is 65 to 70% busy before
checkpoints start and 80 to 90% after, when background threads take the sibling hyperthreads. An execution trace showed that the Go
scheduler and collector are not the cause of the tail: the loop waited for a processor for at most 14 ms. The tail grows when the
nodes, the stand-in and the generator (8 µs a write) together near all 32 vCPUs.

On a quiet machine the result is 450,000 to 500,000 writes/s with p99 under 20 ms, against Valkey's 600,000, at about the same CPU a
write. The aim was twice Valkey's rate at half its CPU. About half of our CPU is work that Valkey does not do.

Not tried: a first pass over each batch that loads the shards' state in parallel, one table object for many shards, and a lower
kernel priority for background threads.
