# The working set

**Problem.** A node at the target has 6.7 TB of tables, a disk for a third of them and 92 GETs a second. Four mechanisms served small disks: heads, a ranking of chunks from
each table's keys, a limit on keys, and an overflow into memory. Still, a failover went to the bucket because successors ranked last, a move read all of a shard's tables, and an old record took two GETs.

`qshard-check shape` shows that on one machine: six nodes of 256 MiB, each with 1,000 accounts of 4,000 records, 420 MB of tables and 140 MB of disk, under the main benchmark's load.
"Before" is `b8152a39`. Other work kept the machine's load average between 50 and 110, and timed runs had priority over it. No answer was wrong in any run.

## Where first pages live

An offline count on six shards gave the share of the tables that holds the 101 highest records of every collection. Metadata is another 2.8%, and the successor needs both again.

| Design | 4,000 records | 500 records | To warm a node |
|---|---|---|---|
| Chunks of 4 KiB, ranked within each table (before) | 17.3% | 46% | Read every table once. Single GETs would take 30 days at the target |
| The same, ranked across runs | 14.4% | 43% | The same, or copy chunks from the owner |
| Heads of 101 records: one dense copy for the shard | 6.7% | 28% | A few GETs |
| **A hot section in each table** | 9.9% counted, **11.4%** built | 35% built | One GET for each table |

Only the last was built. Chunks cannot fit twice in a third, and copying them between nodes would share the link with replication and not help a cold start.
Heads are smallest, and the only design that stays constant as an account ages. But they store and rewrite a second copy, up to 6 more in write amplification, and they need a job, a policy that
switches them on, and rules in every list, merge and erasure. Those caused several bugs, and a [wrong answer](../bugs/stored-heads-revive-deleted-record.md). They also do not exist yet when a cluster starts on smaller disks.
A hot section costs none of that: the builder holds back each collection's last rows, and the blocks are ordinary ones. `8cf2f017` removes all four mechanisms, and its parent has them.

The overflow was worth 2.5 GETs for 100 reads where memory equalled the tables. At the target, the block cache is 0.2% of the disk.

## One GET for an old record

Format 3 has all keys after all values. Format 4 stores the keys of each partition after its values, at most about 256 KiB apart. The fill finds cold keys from the metadata alone,
but must read the cold section to get them, which it does last.

**Wrong guess.** A list of keys alone would fetch all values between them, so small keys were to stay in the hot section if they had under 1/32 of a stripe, and then 1/128. Sequential keys of 1 KB values
compress below both, and those records took two GETs again. The rule is now by rows: from 4 KiB each on.

**Wrong guess.** With the sections in place, 1.1% of the lists still waited. A reverse list began at the first block that might hold the end of its range, which had become the next collection's cold block.
A cold block after a hot one starts a new collection, so it is now skipped: 0.002%.

A round of GETs could also evict a key block that it had counted as local, and cost a second round. It now reads those first.

## The order

| The successor's working set ranks | A tenth: recent reads that waited; failed reads of 125,000 |
|---|---|
| Among the owner's, for about half its reads, with its metadata near the top | 9.5%; 10,459 |
| **Below all of the owner's, and above the owner's other chunks** | 4.8%; 66 |

Those are single runs on saturated processors. The first order gives up every second of service for the ten after a failure. The second is also simpler to size for.

The most read blocks stay decoded in memory, so the disk and the successor took them for unread. Every seventh hit now counts. A merge's output inherits by key ranges from the metadata, and no longer decodes keys.
A block of a far smaller run would spread its heat over many accounts, so one that spans over eight is ignored. The gains of these two were not measured apart.

## Results

A third, 20 s after a start with empty disks, in three alternating runs of `8fb2bcfa`. No call failed.

| p99, ms | Before | Now |
|---|---|---|
| Those first 20 s: writes; recent reads | 50 to 133; 4,981 to 5,833 | 12 to 17; 11 to 13 |
| The normal rate | 8.5 to 13; 9.3 to 14 | 8.0 to 18; 7.1 to 14 |
| The 10 s after a kill | 56 to 430; 371 to 565 | **12 to 17; 9.0 to 12** |
| Old records in those | 864 to 1,335 | 487 to 496, which is one round |
| GETs for 100 reads: the normal rate; after the kill | 1.2 to 1.4; 2.8 to 3.2 | 1.4 to 1.5; 1.4 |
| Writes that waited for the bucket at the normal rate | 0.03 to 0.04% | **0.33 to 0.37%** |

The last row is the price. The successor's share has taken the room of cold keys, so 8% of the conditional deletes of old records take a GET, where 0.8% did. An application with far more such conditions
needs `qshard_disk_cache_index_bytes` on top.

Smaller disks, one run each, at the normal rate. A tenth is below one working set, so both versions exhaust the GETs.

| | A tenth: before | Now | A fifth: now; after a kill |
|---|---|---|---|
| p99 of writes, ms | 68 | 61 | 9.5; 88 |
| Of recent reads | the timeout | 6,128 | 6.4; 14 |
| Recent reads that waited for the bucket | 6.2% | 3.1% | 0.16%; 0.42% |
| Failed calls of 185,000 | 9,767 | 0 | 0; 0 |
| Those of the 20 s from empty disks | 46,848 | 3,954 | 0 |

Moves, with caches of 140 MB and 200 writes a second for each node, in three runs side by side. Seconds until the new nodes own three quarters of their share:

| Tables of a node | Replace a node: before | Now | Double the cluster: before | Now |
|---|---|---|---|---|
| 42 MB, 400 records an account | 6.2 to 7.9 | 3.8 to 6.3 | 8.5 to 10.6 | 8.8 to 10.4 |
| 420 MB, 4,000 records | 24 to 31 | **7.2 to 13** | 17 to 18 | **9.1 to 12** |

Ten times the data has about 3.5 times the working set, since metadata follows the records. Most of what is left is the join and the batching of moves.

`BenchmarkSmallDisk` with 500 records and `-accounts-per-node 8000 -read-rate 160 -fill-mb 12 -cache-memory-mib 20` has 1.3 GETs for 100 reads in its third minute, and 8.1 after its failover. It had 3.5 without conditions or a successor.

`BenchmarkLookups`, medians of three runs side by side, in µs of CPU before and after the format: the mix 31 and 27 on uniform accounts, and 20 and 19 by Zipf. Conditions took 2.9 and 3.7, and 2.7 and 2.8.

## Many runs

A probe of a run costs 0.3 µs while its partition is in memory, so 57 runs need no index. But at the target metadata is 190 GB. A partition from the page cache took 30 µs, of which 70% was its parsing, and it evicted another.
A read now checks the stored filter or directory first, and parses only a run that may have its key or account. A throwaway benchmark had 12,000 accounts, each in half of the runs, and almost no memory:

| µs | 10 runs | 23 runs |
|---|---|---|
| An absent key | 272 to 334; now 23 to 24 | 722 to 789; now 105 to 118 |
| A page of 10 | 348; now 254 | 762; now 556 |

An index from account to runs was not built. It would spare nothing for an account that keeps writing, which is in every run.

## Missed

- **A disk far below the working set, under uniform reads.** See [cold-start-refuses-reads.md](../bugs/cold-start-refuses-reads.md): no call fails, but the mix takes 101 GETs for 100 reads against 44 in `423436e`, whose heads of 10 records fitted.
  A third section for those would add two blocks to most lists, and was not built. Accounts of 50 records lose heads in the same way, but are cheap to hold whole.
- **Each lookup still reads one partition of each run,** and a list parses those that have its account.
- A record of 4 KiB or more takes two GETs if the hot section is not on disk.
- Disk latency is in none of these figures, because the page cache held the disks.
