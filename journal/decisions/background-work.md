# Why a node was slower with merges

**Problem.** A saturated node was a fifth to a half slower once it checkpointed and merged.
**Wrong guess: that checkpoints, merges and the collector took that time.** In a profile of `5766b77d` with the uniform mix, all work outside the loop and the workers was 2.9 of the owner's 41 µs a request:

| Building tables | Collector and sweeper | Counting heat | Scheduler | Bucket and segments | Writing the disk cache |
|---|---|---|---|---|---|
| 1.3 µs | 0.6 | 0.4 | 0.2 | 0.2 | 0.1 |

Ticks and commits of manifests took about 1% of the loop. With 20 reads a write, the whole background was 3% of the owner's time.

The time went to reads. A log of the engine's state every 2 s, on a node of 1 GiB with 47,000 writes a second, showed two causes:

1. Request IDs took 79 MiB of the memtables' 158, and the reserve for running checkpoints 70. So the node made 37 checkpoints a second, of 200 to 400 KB each.
2. The loop counted as starved, which deferred merges until a shard had over 16 runs. The mean rose from 4 to 13 within 20 s, and then most shards merged at once.

A run costs each list about 8 µs, and so the mix about 3 µs a request, or 9 µs for each write. Rewriting a record takes 1.7 µs. Deferring merges therefore made a saturated node slower.
A hold of 12 s ends before that state begins.

## Changes

| Change | Why |
|---|---|
| The writes of one checkpoint's duration come out of the IDs' half, down to an eighth | An evicted ID costs only a late retry a lookup. At 50,000 writes a second, 16 s of them stay, by calculation |
| Unused memory of the logs stands for half of the reserve, up to a quarter of the limit | Only late checkpoints use that half, and admission already lets them take that memory |
| The misses of the memory cache price a run. A merge that they repay within 30 s starts on a starved node too | A failover still defers it |
| Such a merge needs only a growth of 1.5, if it fits one table and also repays 1 MiB for its two PUTs | By calculation, a node with 68 shards needs about 20,000 reads a second for that. So the brief's load has the same merges and the same bill |
| lzpack's search is a small function that skips sooner, and literals are classified and packed eight at a time | Encoding was half of each checkpoint and merge |

The price of a run is the node's mean, and not the shard's own. The busiest accounts are served from memory, so misses are even across shards, and a request needs no further counter.

## Results

`qshard-check capacity --uniform --accounts-per-node 15000 --pending 2000`, on a machine that others were using. The loop limits the rate in these runs. There are only two pairs.

| | Hold | Requests a second | Workers, µs | Owner's CPU, µs | Loop, µs | Checkpoints; merges | Runs a shard |
|---|---|---|---|---|---|---|---|
| Before | 30 s | 140,400 | 34.3 | 43.5 | 6.0 | 1,101; 84 | 4 to 13 |
| **Without the faster encoder, and evicting fewer IDs** | 30 s | 149,100 | 24.7 | 36.9 | 6.2 | 442; 248 | 2 to 3.5 |
| All, on a much busier host | 30 s | 85,100 | 37.3 | 48.8 | 10.3 | 195; 105 | 2 to 3.6 |
| Before | 24 s | 123,300 | 35.8 | 44.8 | 7.2 | 415; 0 | |
| **All** | 24 s | 133,200 | 26.6 | 40.1 | 7.0 | 257; 163 | |

The first pair made 80 and 48 PUTs a second, and the last 37 and 37. The owner was killed after the last pair's holds. No call failed, and the longest write took 541 ms before and 383 after.
With 20 reads a write, the owner took 34.8 µs before and 33.0 after, which is within the noise: that load made one checkpoint a second.

The changes were not timed apart on a real node. Their own effects:

| Change | Measurement | Before | After |
|---|---|---|---|
| Fewer IDs | Checkpoints a minute in `TestRequestIDsAndReserveLeaveMemoryForMemtables` | 240 | 165 |
| The smaller reserve | The same | 165 | 126 |
| The encoder | `BenchmarkRewrite/checkpoint_social`, µs a record, alternately | 3.18, 2.95, 2.99 | 2.57, 2.54, 2.46 |
| | `merge_social` | 3.00, 2.85, 2.84 | 2.37, 2.41, 2.28 |

## Costs

- In the first pair, building tables rose from 1.9 to 3.6 µs a request, uploads from 38 to 58 MB/s, and downloads from 21 to 40. In the last, uploads rose from 23 to 56 MB/s. Over half of the merged bytes were the aged runs, once.
- This data set has 13 MB a shard, so all its runs fit one table. A large shard keeps its large runs, and loses only those below a few megabytes.
- A node with many reads and few checkpoints makes up to two more PUTs for each of them.
- At 50,000 writes a second the logs hold about 110 MiB instead of 60, within the same log limit. While the logs' memory is unused, checkpoints can be late by up to 2 s less before writes are refused.
- Tables are 0.3% larger.

## Not kept, or not built

| Option | Why not |
|---|---|
| lzpack skips after 16 literals, or after 8 | Blocks were up to 3% and 36% larger |
| One hash of a request ID in place of two | Both together take 27 ns a request |
| Fewer blocks that are also encoded with zstd | zstd is an eighth to a quarter of building tables. The selector would follow a change of content more slowly |
| Counting heat table by table | It takes 0.2 to 0.4 µs a request, and sorting the reads would take a part of the gain |
| Less garbage | A request leaves about 1.9 KB, of which tables' buffers are a quarter. The collector takes 1.5% of the CPU |
| A larger memory cache | With its loan it has 180 to 200 MiB here, not 80. The rest of the logs' memory is the collector's and the takeovers' |
