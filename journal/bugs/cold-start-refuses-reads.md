# Reads of old records are refused after a cold start

Bug `cold-start-refuses-reads`, a regression from `423436e`; see also [small-disks.md](../decisions/small-disks.md).

**Symptom.** After a cold start with data far beyond the caches, under a GET limit, 7 to 13% of the calls on old records failed with "too many reads wait for the bucket". `423436e` failed none.
This repeats it, with caches for a tenth of the data:

`qshard-check benchmark --nodes 3 --racks 3 --shards 48 --accounts-per-node 3000 --memory-limit 256MiB --disk third --cache-limit 16MiB --uniform --writes-per-node 40 --warm-up 30s history-gets`

| The cold start | Failed reads of about 7,400 | GETs for 100 reads |
|---|---|---|
| `423436e`, with `--format 2` | 0 | 44 |
| Before | 943, 929 | 193, 187 |
| **Heads at once** | 413, 475, 413 | 165, 185, 174 |

**First cause, fixed.** `423436e` always had heads. Now a node writes them once it finds its disk too small, but a new owner waited 30 s with that, as with any merge. The first heads of such a disk are now overdue.
That costs one pass over the shard's tables during the takeover instead of after it.

**Second cause.** Tables of version 3 store keys apart from values. If the disk lacks both, a miss takes two GETs for each run instead of one: 182 for 100 old records, against 95.
The bucket's rate then allows half as many such reads. A disk for a third of the tables has the keys, and the same data took 8 GETs for 100 reads of the ordinary mix, against 13 in `423436e`.

**Failed attempt.** One GET for both, with up to 4 MiB between them, which is any table of these nodes. With `--writes-per-node 80 --warm-up 15s` it halved the GETs, but read 90 to 121 MB/s instead of 8 to 22.
The reads' memory then refused them: 141 failed, and 63 in the next phase, against 812 and 231. Tables of larger nodes have up to 64 MiB.

**Not tried.** Writing tables of version 2 on a node whose disk cannot hold the keys. It would rewrite all data whenever a failover changes that, and would not help a start on smaller disks.

**Fixed** by [table format 4](../decisions/working-set.md), which stores a value beside its key and replaces heads. With the command above, no call failed, where `b8152a39` failed 370 of 7,329. The history's records took 107 GETs for 100,
background work included, against 184 and the 95 of `423436e`. The mix of the cold start took 101 against 178, which is still far above that release's 44. `TestColdReadTakesNoMoreGetsThanInVersion2` passes.

**Still open:** that excess. One later run of the command took 94 GETs for 100 reads, and no call failed. 64% of the reads waited for the bucket, so most of the excess is misses, not further GETs for each miss.
The caches hold a tenth of the tables, and the hot sections are [about a third](../decisions/working-set.md#where-first-pages-live). A smaller section of the newest 10 records would need another table format.
