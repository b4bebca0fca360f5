# Staged lookups

**Problem.** A worker spent about 7 µs a request of the uniform mix in finding tables, partitions, accounts and memtable rows, nearly all in dependent misses of the processor's caches.
The aim was a third of that. **It was missed: the changes save 2.9 µs.**

## Measurement

The machine's speed changed by a factor of two between runs, and its host took processors away. So all variants ran in one patched node under `qshard-check capacity --quick --pending 2000`:
each batch of a worker drew a variant at random, and was timed. The figures are µs of a worker for a lookup, with its reply. They are normalized by the batch's share of lists and the median
of 1,500 neighbouring batches, without batches above 1.7 times that. "Before" is a copy of the earlier loops on the new data structures. Each column is one run, and columns do not compare.

| Each row includes those above | Uniform, ±0.10 | Zipf with 20 reads a write, ±0.03 | Uniform, final code, ±0.10 |
|---|---|---|---|
| Before | 24.01 | 12.93 | 20.33 |
| 1. Every step for all runs at once | 22.75 | 12.77 | |
| 2. Key bits in the cache's slots | 22.33 | 12.72 | |
| 3. Memtable rows are prefetched throughout | 22.41 | 12.00 | |
| 4. A memtable search loads its candidates at once | 22.28 | 11.89 | 18.78 |
| 5. Requests are prefetched for 8 lookups | 22.10 | 11.61 | 18.68 |
| 6. Every step for 8 lookups at once | 21.12 | 11.60 | 17.39 |

In the first two columns, row 5 also prefetched the views, and row 6 stepped through memtable searches. Two earlier uniform runs and one of Zipf gave plain means, while the host took
up to a third of the time: from 20.1 to 18.2, from 27.3 to 24.3, and from 20.1 to 17.4, with other variants up to 1.6 apart in no plausible order.

## What each step does

1. [Cheap lookups](cheap-lookups.md) overlapped four of a run's dependent loads. Now all are overlapped: the run, its `Info` and bounds, the cache's slot and entry, the root, its prefixes, and the same for the partition.
2. Most lookups of a block or of merged rows find nothing. A slot now has a bit for each key of its chain, so they read no entry. The slots take 0.8% of the cache's limit instead of 0.4%.
3. An iterator prefetched only its first 32 rows, and only in the newest memtable.
4. A search prefetches the locations of the 24 highest rows, and later of its last 24 candidates. Insertions use the same search. `BenchmarkWrite` with 68 shards took 2,066, 2,051 and 1,948 ns
   before, and 2,441, 1,666 and 1,944 after.
5. The loop's processor has written the requests.
6. `reader.Batch` runs the steps of 1 over the runs of several lookups, and a read takes its resolved probes from it. A lone read runs the same functions.

## What failed

**Wrong guess: that a batch of 32 would hide nearly all misses.** The first profile of it, against the steps of 1 in the same process, showed no gain at all. A test program on this machine took 290 ns for a dependent miss,
82 ns a line in groups of 4, and 5 to 8 ns in groups of 128. But by our count a lookup of six runs prefetches about 200 lines, which is 1 µs even at the best rate. And the gain shrinks with the group,
presumably because the disk reads and pages of the first lookups evict what the last need.

| Lookups in a group | 4 | 8 | 32 |
|---|---|---|---|
| Uniform | 21.44 | 21.12 | 21.74 |
| Zipf | 11.87 | 11.60 | 11.66 |

- **Prefetching the cache's entry of each run's first block** (in `4b5771ff`) repeats the search of the index. With it the three noisy runs took 0.3, 1.4 and 0.1 µs more.
- **Binary searches of memtables in lockstep** (also there) saved 0.18 µs with uniform accounts and 0.09 with Zipf. Two plain prefetches save 0.23 with uniform accounts, in a fifth of the code.
- The search of prefixes has no branch on the data any more. That is in all variants, and was not timed.

## What stands in the way

About 4 µs remain, and no line of the profile has more than 0.2. They grow with the number of runs, at about 0.3 µs each, so merges and merged rows save more than further prefetches can.
These were estimated from the profile, and not built:

| Option | Estimate | Why not |
|---|---|---|
| A root points at its cached partitions | 0.4 µs for a lone lookup, less in a batch | Eviction and erasure would have a second kind of reference to clear |
| One cached array of partition bounds for each shard | 0.7 µs for a lone lookup, less in a batch | Each checkpoint would rebuild it, and it grows with the data instead of the working set |
| A second level in the arrays of prefixes | 0.1 µs | Too little |
| No allocation in `FindSummary` | 0.05 µs | Too little |
