# The window of rewrites

**Problem.** All merges and erasures of a node shared 64 MiB, which is one table. A step takes a GET for metadata, one for blocks and a PUT, about 2.3 s at 90 MB/s a connection. So a node rewrote 29 MB/s from the
bucket, while 67,000 writes a second need 300. By Little's law that takes about 700 MB in flight.

**Method.** `go test ./internal/testing/rewrites -bench . -benchtime 1x` runs the engine of a node with 16 GiB and 8 cores, without a cache, against the stand-in, and reads 2,000 records back. Rates are of stored bytes, from
the first plan to the last commit. The machine had a load of 60 to 120 on 32 cores, which inflates CPU times. Text is 1 KB of AT Protocol posts, stored in about 45% of that. `BenchmarkSustainedIngest` in `internal/storage` simulates
a whole node at 1/200 of its size, with the bucket's latency and bandwidth but without CPU time. For `b8152a39`, its constant of 64 MiB was scaled too.

| | `b8152a39` | Now |
|---|---|---|
| Merges of 4.1 GB of random values, three alternating runs | 29.2, 28.6, 28.7 MB/s | 320, 295, 285 MB/s, and 329 and 327 at a high priority |
| Their CPU time; GETs and PUTs | 5.5 to 6.1 ns a byte; 1,270 and 84 | 3.6 to 4.6; 809 and 72 |
| Merges of 4 GB of text, one run | 18 MB/s, 24 ns a byte | 99 MB/s, 13 ns a byte; 119 MB/s at a high priority |
| 50 s of 67,000 writes/s in four shards: the most runs of a shard, random and text | 48 and 36 | 20 and 25 |
| Two simulated hours of that in 137 shards | 102 runs a shard; 10.6 million writes met a stall or full memory | 7 runs a shard; none |
| Their merges and requests | 39 MB/s; 10 PUTs and 30 GETs a second | 300 MB/s; 33 and 86 |

The text's 1.8 GB are too little debt for the whole window, and its merges were short of processors. So **300 MB/s is shown only for values that do not compress**; at 13 ns a byte, text needs four cores for it. Fewer GETs
come partly from table format 4, and from fewer commits of key ranges.

## The window

| Rule | Reason |
|---|---|
| A quarter of the planned bytes, at least 64 MiB | A node without a backlog needs no burst beside replication |
| At most a third of the memtables' limit | That was the reservation already. It gives about 27 MB/s for each GiB of `--memory-limit`, by calculation |
| A ceiling that doubles in each round of steps under 5 s, and halves in a slower one | Such steps have queued for a link or a processor. No bandwidth must be configured |
| It halves each second while a flush is a second old, or a failover runs | Uploads [yield to late flushes](admission.md) already, but downloads do not |
| Jobs take turns by bytes | A small merge removes the most runs for its cost, and waited behind up to 256 steps |

Rewrites still use at most half of the processors. A saturated event loop does not slow them: writes alone can saturate it, and need the merges most then.

| Tried or rejected | Result |
|---|---|
| A first ceiling of 256 MiB | 284 and 257 MB/s, since two rounds pass in growing. It is 512 MiB now |
| A window that follows the current debt | By calculation each job would end in an exponential tail, and average 110 MB/s. The peak counts until no step waits |
| Only a ceiling, without debt | Every large merge would fill the link |
| Parallel ranged GETs, multipart PUTs | They would halve a step's time, for several times the requests. Not built |

Not measured: the latency of clients' requests during a wide window, and a real link that it fills.

## CPU time

| Change | Gain by itself, in one run each | Requests |
|---|---|---|
| **A value block that passes whole is copied, not compressed again** | Text: merges 23.4 to 13.2 ns a byte, erasures 22.4 to 8.7. The merged tables are 0.8% larger | None |
| The hot section takes a pooled buffer once, where `append` grew it | Random values: 6.2 to 4.6 ns a byte | None |

Checkpoints and the first merges gain nothing from copies, since their accounts interleave within each block. A copied block is still decoded, to find its rows.

**Tests.** `TestBacklogIsMergedFastUnlessFlushesAreLate`, `TestWindowFollowsDebtMemoryAndCongestion`, `TestWindowIsSharedByBytes`, `TestRewriteCopiesOnlyUnchangedBlocks`.
