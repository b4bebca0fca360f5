# Heads: the newest records on local disk

**Problem.** A node may make 92 GETs a second and must serve 2,000 to 6,000 reads. Nearly all want the newest records of an account,
and many of those accounts are dormant. On the [aged data set](../measurements/second-version-figures.md#reads-and-writes-on-aged-data), with a disk cache for a third of the data, the
previous release failed 37% of the reads at the normal rate and 96% on uniformly drawn accounts, with the bucket at its GET limit.

## The previous release on the aged data set

One run at full size, with `--warm-up 120s --duration 15s`, on a 32-vCPU machine that was busy with other work. The tool was linked against that
version's engine and client. No answer was wrong. Under every mixed load the bucket was at its GET limit, and the read p99 was the timeout of 20 s.

| Phase | Reads over 20 ms | Reads failed | Write p99 |
|---|---|---|---|
| `cold-start` | 99% | 49% | 7.4 s |
| `steady` | 91% | 37% | 9.4 s |
| `spike` | 98% | 49% | 20 s |
| `uniform` | 100% | 96% | 17 s |
| `rolling-restart` | 99% | 60% | 20 s |
| `drain` | 96% | 50% | 7.2 s |
| `kill` | 94% | 50% | 9.1 s |

By themselves, a list of history took 2.6 GETs with a p99 of 2.4 s, and a get 0.94 with a p99 of 0.5 s.

## Where heads live

| Candidate | Disk: aged set, of 22.1 GB in runs | 10,000 accounts, 0.55 GB | The same accounts, 10.7 GB | Warming a node |
|---|---|---|---|---|
| An LRU of blocks (the previous release) | all of it: nearly every block has some head | | | never ends |
| A cache of rows, filled by reads | as the last row | | | 1.5 million GETs, or 4.5 hours |
| Each run keeps its own heads apart | 7.0 GB | 342 MB | 582 MB | a GET for every table |
| **One run of heads for the shard** | 5.9 GB, and 0.6 GB of its metadata and recent tables | 107 MB | 107 MB | 220 GETs |

The first and last rows were built and run. The third is computed from the same tables, each of which counts the rows that are among the
last 10 of their collection; it leaves out the metadata, all of which it would need. The second is a calculation.

**Wrong guess.** Heads in each run were expected to take 40 to 55% of the aged set. They take 32%, hardly more than the winner, because an account
there writes during only a part of the year and so is in few runs. They also store nothing twice. What decides against them is growth: an
account that keeps writing has a head in every run, so disk, warming and the CPU of a list all follow the number of runs. One run of heads
is the same at 0.55 and at 10.7 GB.

It costs 28% more bytes in the bucket on the aged set and 1% at 10.7 GB. A refresh at a sixth adds up to 6 to the write amplification; by
calculation that is 8 to 10 write-class requests a second for 60 nodes with 64 MiB tables.

## Details

- **The floor row** is named by the successor of a key. A flag on the eleventh record would be replaced by a write to that record, after
  which the heads would claim to be complete. Its count lets a list of 10 say that there are more without a GET.
- **No index on disk.** Each checksum is chained to the manifest, so a file is just bytes of a table, and a hole in a sparse file is a
  failed checksum. That removed the extent index, the writer goroutine and any need for fsync, and made restarts free.
- **Summaries** give the first and last name of each account's collection in a partition. A list of history went from 2.6 GETs to 1.1,
  together with the heads. They grow a checkpoint's metadata from 15.7 to 23.4 B a record.
- **Block size**, on the heads of one aged shard. 8 KiB was first. With it, a node that inherited half as many shards again ran out of
  disk, so 16 KiB won. A higher zstd level saved under 0.3% there, for half as much CPU again.

  | KiB | 2 | 4 | 8 | **16** | 32 |
  |---|---|---|---|---|---|
  | Bytes a row, with metadata | 163 | 145 | 134 | **125** | 121 |
  | µs to decode, on a busy machine | 10 | 15 | 18 | **37** | 59 |

- **Fragments.** A refresh cuts its steps by input, so the first one of the 10.7 GB shard wrote 581 tables of 190 KB. Lists took 6 s to
  recover from a failover, against 2 s. A second refresh now joins them, into 9.
- **Priorities.** Cold reads use all of the bucket's rate, and so starved the two things that end them: downloads and the first refresh after an upgrade.
- **One processor for reads was too few.** A node with five processors first gave reads one. The uniform spike then queued for seconds on a busy machine.
  On a quiet one its read p99 was 6.6, 6.8 and 10.4 ms, against 4.6, 4.7 and 5.3 ms for a later commit with two.

## Rewrites by key range

The first heads read the whole shard in one job, which a move or an erasure discarded, so a large shard of format version 1 might never have got any. The manifest now
records a rewrite's progress as it does a merge's. Only merges of its input wait for it; at first all did, which starved them.

- **An early refresh by size**, at eight recent tables, left a hot shard with 13 to 14 runs against a bound of 12, since each refresh divides the runs that may merge. It is now early only
  if the disk cache is three quarters full. Without it, 2.2 GB of recent tables stayed resident for a cache of 400 MiB.
- **The takeover delay** of merges also held back the first heads. On 24 aged shards of version 1, reads were cold for 44 s and 1,399 failed. Without it they are cold for 5 s, and none fails.
- **Joining fragments** took in the checkpoints that had ended meanwhile, and so left 30 fragments again. It now reads the heads alone.

## The CPU of a read

Measured on the previous read path by making the prefetch instruction a no-op; three alternating runs on a machine with a load average of 15 to 30.

| µs | With | Without | Decision |
|---|---|---|---|
| list of 10 from a memtable | 2.9 to 4.3 | 7.1 to 7.6 | kept |
| checkpoint, for each record | 0.86 to 0.96 | 1.21 to 1.28 | kept |
| merge, for each record | 1.30 to 1.36 | 1.54 to 1.57 | kept |
| write, 683 shards | 1.9 to 2.2 | 2.5 to 2.8 | kept |
| point read through 6 cached runs | 5.9 to 7.7 | 6.5 to 9.9 | removed |
| list through 6 cached runs | 25 to 30 | 39 to 48 | removed |

The last two needed a hand-written hash table under the mutex at which the event loop had been starved, and with heads a read visits
about three runs. The memory cache is now a `sync.Map`. That has a price: with 683 shards, six runs and cold CPU caches, the same point read
took 17 to 21 µs and the list 45, at a load average of 50. A quarter of that is `sync.Map.Load`, which each run now calls twice.

The memtable's own table of accounts took 1.9 to 2.2 µs a write, and Go's map takes 1.9 to 2.7, so it is gone too.

**Missed: a cached point read at half the CPU of a write.** At 105,000 requests a second on six nodes, a read took 25 and 35 µs, and a write 29. Storage
is 17% of a read. System calls are 35%, for the request, the confirmation by both followers and the reply, so no change in storage can halve it.

**The uniform spike on 16 vCPUs**, with a checkpoint every 40 s and the other vCPUs busy, took 2.1 vCPUs a node and had a read p99 of 27 and 86 ms. Its profile is flat: zstd 11%, the attempt on the
event loop 14%, lookups in the memory cache 9%, and opening and reading cache files 7%. A typed map with cache-line buckets (`xsync`) gained nothing measurable: 16 to 23 µs for a point read, against 15 to 20.

Heads were replaced by a hot section in each table; see [working-set.md](working-set.md).
