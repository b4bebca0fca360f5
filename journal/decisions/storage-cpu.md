# The CPU of storage

## Problem

With 9 nodes at 400,000 writes/s a write cost 26 µs, and 43% of that was outside replication: building tables 10%, memtables and
request IDs 9.5%, the S3 client 10.5%, the collector 4.9%, the scheduler 3.8%, segments 1.8%. The floor is about five passes over
1 KiB and two kernel copies, or 1 to 2 µs. The rest was cache misses and a fixed cost for each request.

## Result

`NODES=6 NODE_FLAGS="--memory-limit 2GiB --preallocate" scripts/benchmark writes:240000:22`, alternately, with the same replication
code. "After" includes the owner's use of `AppendWrite` and the huge-page change. The machine was shared, and short of touched memory.

| | Before | After |
|---|---|---|
| CPU a write | 34.6, 34.2, 35.3 µs | 32.2, 29.7, 28.2 µs |
| p99 | 25 ms, 192,000 failed writes, 33 ms | 12, 33, 5.3 ms |
| p99.9 | 142 ms, infinite, 179 ms | 36, 71, 17 ms |
| profile samples of runs 1 and 3: building tables | 2,913 and 3,077 | 1,570 and 1,209 |
| the collector | 1,870 and 2,276 | 687 and 639 |
| storage on the loop, which now includes copying the entry | 1,880 and 2,035 | 1,346 and 1,200 |
| the S3 client and its sends | 2,926 and 3,063 | 2,968 and 2,549, with 12% more PUTs |

Storage still takes about 13 µs a write at this small memory limit, so the aim of 11 µs for a whole write is **missed**. A fourth run,
of the new code alone with 9 nodes, collapsed while the host was slow to supply pages: the disk cache's page faults took 31% of the CPU.

## Steps

Shares are of the nodes' CPU, in one profile before and one after. Benchmarks ran alternately on the shared machine.

| Change | Effect |
|---|---|
| Memtables index 32 entries at a time, in passes whose misses overlap; a read indexes what is pending | 3.4% to about 1.6% in the index's own functions. `BenchmarkWrite` showed no clear gain. |
| Request IDs in arrival order behind 4-byte slots, not in a Go map | 0.78% to 0.55%. Prefetching the slot in `Evaluate` then took the lookup from 0.86% to 0.27% at 700,000 writes/s. |
| Prefetching rows for a table, with ordinary loads | A checkpoint: 2.1 and 2.4 µs a record to 1.5 and 1.4 |
| Request rows are not compressed | to 1.2 µs, for 10 B more a write until the next merge |
| A prefetch instruction, four rows ahead | 1.05 and 1.26 µs to 0.83 and 1.01 |
| Owners' entries in slabs of their memtable | The collector: 6.8% to 3.6%. With a prefetch of the next run, copying segments: 1.5% to 0.7%. |
| PUT bodies go to the socket without a copy | Sending: 5.0% to 4.3%. The kernel's copy now takes the misses. |
| One step of stack growth before an SDK call | Copying stacks was 0.7%, and left the profile. |
| One buffer pool for tables, segments and merge inputs | These were 27% of allocated bytes. Not measured apart. |
| A match estimate instead of a zstd probe | The probes were 0.8%. No clear gain in `BenchmarkRewrite`. |
| A prefetch instead of a second checksum in merges | 1.25 to 1.35 µs a record before, 1.18 to 1.33 after |

`BenchmarkRead` has 683 shards, cold CPU caches and small pages.

| µs a read | Before | After | Change |
|---|---|---|---|
| point read, memtable | 3.8 | 2.6 to 2.7 | key prefixes in rows; revisions computed, not read |
| newest 10, memtable | 8.5 | 4.2 to 4.4 | and the rows are prefetched |
| point read, 6 cached runs | 11.4 | 6.3 to 6.5 | all runs are prefetched together; no directory search after the filter |
| newest 10, 6 cached runs | 44 | 28 to 31 | and 14 allocations instead of 45 |

Storage was 27% of the CPU under 20 reads a write. The rest is the read's confirmation and reply.

## Huge pages were a matter of luck

One of six nodes had 630,000 page faults at its start, and the others 5,000. If a large allocation includes one used page, the runtime
zeroes all of it, which maps small pages before the advice is given. A test program hit that in 9 of 10 starts, and in none when it
allocated 16 MiB parts. Fragmentation also extends the heap by a fifth within 30 s, and that part is neither advised nor touched.

## Not built

- **Indexing only in the checkpoint's task.** It helps only shards that are never read, and a first read would stall the loop.
- **A PUT without the SDK.** The SDK takes 3.4% of the CPU, about 0.36 ms a request. We would have to repeat its endpoint rules and
  clock correction. More memory has the same effect, through fewer and larger checkpoints.
- **Another CRC library.** `klauspost/crc32` took 95 ns for 1 KiB, against 99.
