# Entries on the Go heap

## Problem

A write is held on three nodes until its checkpoint, so 400,000 writes/s allocate 1.4 GB/s. The log, the memtable, flushes,
checkpoints, reads and exports all refer to the same entry.

## Options

| Option | Verdict |
|---|---|
| An arena outside the heap, with reference counts | One wrong count stores another write's bytes under a valid checksum. Rejected. |
| One heap allocation for each entry | Safe, and the first version. The collector took 11% of the CPU, page faults 9%, and returning pages to the kernel 4%. |
| The same for owners, and reused chunks for followers | Chosen. Followers' entries are two thirds of the bytes, and normally nothing but their log refers to them. Any other use hands the chunks to the collector, so there is no count to get wrong. |

## Steps

9 nodes at 400,000 writes/s, on a shared machine.

| Change | Effect |
|---|---|
| Followers' chunks, and collecting at 86% of the limit instead of at the limit | The collector fell to 5 to 7% and returning pages to under 1%. The two were not measured apart. At its limit, the runtime releases pages in each cycle and faults them in again. |
| Table buffers pooled by size class | One pool had reallocated whenever two tables differed by 4 times. Not measured apart. |
| Huge pages for the heap | Wrong guess about CPU: 29.7 and 29.6 µs a write with them, 29.0 and 29.4 without. p99 was 14.4 and 20.2 ms with, 20.0 and 26.9 without, in alternating runs. Touching 1 GiB takes 0.05 s with them and 0.65 s without. Kept for the tail. |
| `--preallocate` | Page faults fell from 7 to 8% of the CPU to under 1%, and p99 from 98 to 37 ms, in one pair with 4 and 3 GiB nodes. |

On these virtual machines the host provides a page at its first touch, at about 1 GB/s for the whole machine, and takes free pages
back. That, and not the code, decided most early runs above 300,000 writes/s, so the stand-in got `--preallocate` as well. On a node
it is off by default, because the node then takes seconds to start and always holds its whole limit.

[storage-targets.md](../measurements/storage-targets.md) has the work on keeping the process within `--memory-limit`.

## Takeovers and the memtable limit

A rolling restart of 60 nodes at 60,000 writes/s refused 3,630 writes, in two bursts of 0.9 s at 3.5% of the traffic. That fits the
hottest account waiting for one checkpoint: a takeover turns a follower's log into a memtable, which can fill the memtable limit
without using more memory. We did not record which refusal it was. Inherited bytes now raise that limit for a
while, and the next rolling restart refused none.

Before that change, 2 of 12 pauses and kills of one of six nodes at 60,000 writes/s had failed 8,000 and 15,000 writes on all shards.
We repeated such faults 20 times with the change, before and after the memtables had filled, and no write failed. In 15 of the faults the
nodes logged their admission state. After two pauses and one kill, up to three new owners were 1 to 36 MB over the memtable limit, for
up to 1.2 s, with 113 to 187 MB inherited. The old code refused writes in that state, so it is the likely cause. The allowance lasted only 5 s, which
is less than one checkpoint takes with 2 s PUTs, so it is now 30 s. The longer period was not measured on a slow bucket.

Wrong guess: that inherited entries count as unflushed for over 4 s. A takeover gives them a new arrival time. The one such refusal in
the logs came from the paused node itself.

With a follower paused or killed, its shards' p99.9 was 42 to 57 ms. With `--preallocate`, 600 MiB nodes and the bucket's files in
RAM it was 11 to 14 ms, so first touches of memory, and not the marks, are the likely cause.

## Memory that was never touched

With default flags on a fresh virtual machine, the write p99 was about three times that on touched memory. Each cell has three runs of 5 to 7 s on a quiet
machine of 32 vCPUs. Before an untouched run, a file in RAM took the pages that earlier runs had freed. The cells come from three series, on three such machines.

| Heap | 12 nodes at 3,000 writes/s each: p99 untouched | Touched | 6 nodes at 30,000 writes/s each: p99, mostly touched |
|---|---|---|---|
| Small pages, no preparation | 5.5, 5.3, 5.6 ms | 2.6, 2.3, 2.6 ms | 25, 21, 26 ms |
| Huge pages (`4fab224`) | 10.3, 10.7, 10.8 | 2.2, 2.4, 2.3 | 8.1 and 8.0, where small pages gave 20 and 17 |
| Small pages, touched up to 256 MiB ahead | 7.8, 7.4, 7.1 | | |
| Huge pages, touched up to 256 MiB ahead | 5.9, 6.6, 6.1 | | |
| **Huge pages, touched 48 MiB ahead** | 5.1, 4.8, 5.1 | 2.6, 2.6, 2.5 | 11.5, 65, 17 |

Wrong guess, twice. First, that touching far ahead is free: it doubles the faults of a young process, and a thread that waits for the host still occupies
a CPU. Second, after that series, that huge pages should go (commit `b0f132a`): at high rates the faults of small pages double the p99 even on
touched memory. In that second series one run of each kind collapsed, with the generator 17 s behind, and is not in the table.

The result is 1.9 times the touched p99, where the aim was 1.3. Six nodes at 180,000 writes/s need about 0.6 GB/s of new memory, which is what this host can
provide, so the task falls behind: one untouched run had 67 ms, and the 65 ms above has the CPU time of such a run. Only `--preallocate` removes that.

### Further attempts

12 nodes at 3,000 writes/s each, in runs of 6 s. Touching one huge page takes about 9 ms of CPU. In a profile the task has 9% of the samples, and the
loop's own page faults, which are for the runtime's metadata and the kernel's socket buffers, 0.1%.

| The task | p99 untouched, ms | With `--preallocate` |
|---|---|---|
| Touches a page whenever the heap has grown by one | 5.2, 5.0, 5.3 | 2.3, 2.3 |
| **Touches 20 pages at a time** | 4.5, 3.9, 4.0 | 2.3, 2.3 |
| The same with `SCHED_BATCH` and a time slice of 50 ms | 4.6, 4.6 | |
| The same with `SCHED_IDLE` | 3.0, 3.0 | |
| Touches small pages, and then collapses them | 7.2, 6.3 | |
| **20 pages at a time**, with a [more punctual generator](loop-stalls.md), as in the next rows | 4.5, 3.7, 3.9 | 2.2, 2.0, 1.9 |
| With `SCHED_IDLE` | 4.0, 3.0, 3.2 | |
| All nodes' tasks confined to four CPUs | 3.4, 3.8, 4.1 | |
| To one CPU | 3.5, 3.7, 3.7, and twice the p99.9 | |

The bursts gain a fifth, but the ratio is still 1.9. `SCHED_IDLE` would give 1.6. It was rejected on reasoning alone: the task holds the process's
`mmap` lock during a fault, so starving it on a saturated machine could stall the whole node. Wrong guess: that the rest comes from sharing a CPU with a
loop. Confining the tasks changed nothing, so the delay probably arises in the host.
