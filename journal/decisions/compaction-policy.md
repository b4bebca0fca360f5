# Checkpoint and compaction policy

**Problem.** At 60,000 writes/s on 60 nodes, log segments take 64 of the 100 write-class requests a second. Checkpoints,
merges and deletes get about 33. Almost all writes are new keys, so merging reclaims little and only speeds up reads.

## Merges

Adjacent runs merge when the result is `GrowthFactor` times the largest of them. `go test -v -run Bounds
./internal/storage/compaction` applies that to 4,000 checkpoints whose sizes vary by a factor of 2.

| GrowthFactor | Write amplification | Merges a checkpoint | Runs: mean, most |
|---|---|---|---|
| 1.1 (nearly one run) | 23.9 | 0.98 | 2.8, 4 |
| 1.5 | 10.4 | 0.77 | 4.4, 7 |
| 2.5 | 6.9 | 0.37 | 6.4, 11 |
| **3.5** | 5.8 | 0.24 | 8.1, 15 |
| 5 | 4.8 | 0.17 | 10.5, 21 |
| 8 | 3.8 | 0.10 | 14.1, 28 |

Runs hardly affect a point read: the filter passes about 0.13% of absent keys, so 15 runs add 0.02 GETs by calculation. A
cold list makes one GET for each run that holds the account, in one round, and waits for the slowest. Each run also
repeats the account in its directory. 3.5 with at most 16 runs is the knee: above it, each unit of amplification saved
costs two to four runs.

## The bill

Under memory pressure the victims are the shards with the highest bytes x age. The first `BenchmarkBill` simulated one node with 68
equally loaded shards for two hours, with the rate and the memory scaled down by 10, and reported the second hour for 60
nodes. Shards are then only about 100 MB at full scale. Merges add PUTs as shards grow, one for each table written:
by calculation about 6 a second more at an amplification of 5.8 and 300 MiB.

| Memtable limit | Checkpoints/s | Write-class requests/s | Least free memory |
|---|---|---|---|
| 128 MiB | 24.2 | 66.5 | 10% |
| 192 MiB | 15.9 | 45.6 | 11% |
| 256 MiB | 11.9 | 35.2 | 11% |
| 300 MiB | 10.1 | 29.1 | 12% |
| 512 MiB | 7.7 | 20.8 | 12% |

So the budget takes about 300 MiB. The reserve of an eighth could buy a few requests a second, but it is what absorbs a
burst before the measured write rate has risen.

## The bill with heads

`BenchmarkBill` now has 10,000 accounts a shard, is scaled down by 100, and reports hours 5 to 10, when every head is full. Records have 1 KB, so a shard's
heads have 100 MB. The log adds 60 PUTs and 2 requests for trimming. Requests a second on 60 nodes:

| Memtable limit | Checkpoints | Manifests | Tables of heads | Other tables | DELETEs | Write-class |
|---|---|---|---|---|---|---|
| 2,500 MiB, with a jittered age | 8.9 | 11.7 | 2.3 | 12.8 | 1.1 | 27.9 |
| **2,500 MiB** (a node of 12 GiB) | 6.8 | 10.4 | 4.2 | 9.4 | 1.1 | 25.2 |
| 800 MiB (4 GiB) | 6.8 | 10.0 | 3.3 | 9.6 | 1.2 | 24.1 |
| 200 MiB (1 GiB) | 15.0 | 21.8 | 23.9 | 25.7 | 1.7 | 73.1 |

- **Slots.** Jitter over the second half of `--checkpoint-age` made a third more checkpoints than the age requires. A fixed random slot for each shard saves 4.2 PUTs
  a second. Larger checkpoints pass the heads' threshold sooner, which takes back a third of that.
- **A minimum for refreshes**, a sixteenth of a table, gains nothing in this model. It is for small heads, which every checkpoint would otherwise make due: by calculation up to 14 PUTs a second.
- **Sharing a merge's manifest with the next checkpoint** would save 3.6, but would hold finished work for minutes, and a move would discard it. Not built.
- A node of 1 GiB misses the budget of 100 with records of this size, because its tables have 16 MiB.

**Audits.** An owner reads one byte of a written shard's manifest every 25 s: 164 GETs a second, or 0.14 for 100 reads, 3% of the rate limit and $170 a month. Only a
longer time to notice a lost manifest would lower that, so it stays.

## One hot shard

A merge is split into key ranges of one table each, and its throughput is its memory budget divided by the latency of a
range. The simulation had one account write a sixth of the memtable limit a second (45 MB/s at 256 MiB) for ten minutes,
with 180 to 360 ms a request and no cache.

| | Runs after 10 minutes | Memory |
|---|---|---|
| a range reserves its input and its output | 96, the limit, after 5 minutes | full: writes would be refused |
| the same, with instant GETs | 26 | a third stays free |
| **a range reserves only one of them** | 88 and rising | a third stays free |

A range holds both only while it merges, so the second reservation was idle. Even so, merges do not keep up with that rate
from the bucket alone. The fix would be to move tables that overlap nothing instead of rewriting them; it is not built,
because every run's first table starts with request rows and so overlaps all others by its bounds.

## Garbage

Counting tombstones misses overwrites, and a sketch of keys ignores sizes. The last keys of blocks are already a sample
weighted by size, so the estimate probes newer runs' filters for up to 256 of them, without a data GET. A small shard has
too few blocks for that, so when it is idle its rows are sampled instead. The tests hold shards of 20 to 8,000 records to
1.3 times their live bytes after 30% and 60% of overwrites or deletes.

Erasing an account by merging its whole shard would rewrite tens of gigabytes for each deletion. An erasure rewrites only
the tables whose directories hold the account.

## Merges that commit by key range

By a queue model, the longest merge takes 53 minutes after a month. It committed only at its end, so a move discarded it and an erasure
waited for it.

| Option | Verdict |
|---|---|
| Replace the inputs range by range, narrowing the tables that straddle the boundary | Frees space early, but every reader must respect the narrowed bounds, or a dropped tombstone uncovers an old value. |
| The same, rewriting the straddling tables | One more table for each run in every commit. |
| **Record the output so far and the next key, and switch reads at the end** | Reads do not change. Both copies exist until the end, as before. |

A range ends after 64 tables of input or 30 s, since 32 merges can share a node's 64 MiB in flight. For the same reason an erasure's steps pass
the queue: behind eight steps of each of 32 merges, by calculation each round of its own would wait over a minute.

One run on a busy machine had four nodes of 256 MiB, one shard of about 0.6 GB, no disk cache, `--erasure-delay 4m`, GETs of 2.5 to 3 s and
PUTs of 1 to 1.5 s. The owner was killed with eight unfinished merges, some over two minutes old. Its successor kept the progress of all eight, the last of it
committed 5 s before the kill. An account that was deleted 6 s after the kill had left the bucket 133 s later. [A merge of 12.8 GB](../measurements/scale.md#faults-during-the-largest-merge) behaved alike.
