# The disk cache

The disk held heads, recent tables and the blocks that reads had missed. With room for all data, over 90% of default pages and old records still waited
for the bucket. A move dropped the merged tables of the node that gave a shard up, so a rolling restart made every node cold.

Figures of real nodes are from `qshard-check benchmark` with 6 nodes on 32 AMD EPYC cores. "Shared" means that other work overloaded the machine, so
only counts are given. "Before" is `423436e`.

## Files

A table is one sparse file, and eviction punches holes. The holes are the index after a restart, and the readers' checksums cover torn writes, so
nothing is synced. One file for each chunk would be millions of files. Slots in one large file need a stored index, and an erasure would have to
overwrite them. Neither was built. Heat is not stored: after a restart, chunks between holes count as read once, and the interim owner sends its heat.

## The fill's share

| Fill | A node with 8,000 accounts and an empty disk, under load at the GET limit |
|---|---|
| 8 GETs at the priority of reads, and 8 in the background | 7 MB/s. It had the turn of one account among hundreds, and the background GETs held half of the memory while they waited |
| Owned shards ahead of reads, with 16 GETs | 78 to 81 MB/s while all six nodes fill, and full after 14 s |

The first was a wrong guess: a fill that yields to misses prolongs them. With one node empty it takes 154 to 161 MB/s, and the write p99 rises from
3.4-4.3 ms to 3.7-5.2 ms. Before, it took 4 to 5 MB/s with a write p99 of 6 to 9 s. The bound is 64 MiB in flight against the bucket's latency of
about 200 ms, and neither the link nor the disk. On 12 machines that all began empty it was 105 MB/s each, with a write p99 of 85-217 ms against 38-50 ms.

Nodes of 128 MiB used to refuse reads although the bucket throttled nothing, because the fill could hold half of their 64 connections. Its GETs now scale
with memory. On 2.7 GB with empty disks, none of 6,845 reads failed.

## Successors

The successor downloads tables from the bucket, rather than getting them from the owner, whose link also carries replication. Polling manifests was
tried first, and the simulator refused it: an idle cluster must make no request. So the owner announces each manifest.

Share of the moved shards' reads that waited for the bucket, in their first second and in the whole phase. Three runs each, shared, with
`--accounts-per-node 2000 --memory-limit 256MiB --writes-per-node 500`:

| | Before, first second | Now, first second | Before, all | Now, all |
|---|---|---|---|---|
| `kill -9` | 37-43% | 0 | 11-12% | 0 |
| Rolling restart | 3.6-4.0% | 0.24-0.54% | 1.0-1.2% | 0.01-0.03% |
| Drain | 6.9-9.2% | 0 | 4.6-5.6% | 0 |
| Growth | 6.1-8.3% | 0 | 4.2-4.9% | 0 |
| `kill -9`, two feeds (five runs) | | 6.5-17% | | 1.9-4.7% |
| Drain, two feeds | | 0 | | 0 |

With two feeds, the spread over feeds outranks the preference for the successor. In the steady phase, one run, GETs fell from 113 to 3 a second and from 2 MB/s to
under 0.5. Write-class requests were 6.4 and 6.6 a second. A successor downloads each table once, so in the long run a node receives as much as its
checkpoints and merges write.

A move first waited until the next owner was at most 4 s behind. An owner that merged faster than the fill then never moved. Counting only moments of
completeness was no better, since the controller missed them. Three rounds, each of which stored the tables known at its start, came next. A round was
bounded only by the checkpoint age, so a fill that fell behind held a move for 69 s in simulator seed 3048265, and could for 30 minutes with the defaults.

A move now waits only while waiting pays: it goes ahead once the bytes that the node's fill lacks have reached no new minimum for 10 s. A large fill that
progresses is still awaited, however long it takes. Not built: a fixed timeout, which would move a new node's shards cold, and a minimum for each shard,
whose tables may wait behind those of the others.

## Disk for a third

GETs should have fallen to a third. These steps missed that; [small-disks.md](small-disks.md) continues from them. Real nodes, 2,000 accounts each, the GET limit lifted, after 40 s, shared. Each row adds to the last:

| | GETs for 100 reads | Conditional writes that wait |
|---|---|---|
| Before | 7.2 | 0.51% |
| All keys, and read chunks of 32 KiB | 16.5 | 0 |
| Neighbours rank below what was read; the 50 highest records of each collection are filled | 17.6 | 0 |
| Chunks of 8 KiB | 14.7 | 0 |
| Keys below rank 1,000 can be evicted; 10 highest records | 10.9 | 0.01% |
| Chunks of 4 KiB | 8.5 | 0.02% |

The design guessed 20 bytes for a key beside values of hundreds. Subjects are random, and values compress, so keys and metadata are 24% of the data: three
quarters of such a disk. Most of them belong to a few large accounts.

Further options were compared without a network, by `go test ./internal/testing/dataset -run none -bench SmallDisk -benchtime 1x -accounts-per-node N`.
Each row changes one thing:

| Accounts | Change | GETs for 100 reads |
|---|---|---|
| 8,000 | Chunks of 4, 8 and 32 KiB | 2.9, 3.8 and 9.4 in the sixth minute |
| 8,000 | Keys evictable below rank 500, and never | 2.9 and 8.0 |
| 8,000 | Keys evictable below rank 200, and 20 | 2.4 and 2.1 in the third minute |
| 8,000 | First pages of 4, 10 and 30 records | 2.4 each |
| 30,000 | First pages of 0, 10 and 50 records | 18.8, 9.7 and 11.9 in the first minute; 4.9, 4.5 and 4.6 in the third |
| 2,000 | Heat halves only by the volume of misses | 4.7 in the second minute and 5.4 in the tenth, as ever more chunks reach the highest heat |
| 2,000 | It also halves when the hottest chunks fill a half, or a quarter, of the room | 3.7 and 4.2, steady. These two have rank 500, and the row above 1,000 |

The design's first page of 100 records is therefore 10. The result on a quiet machine, with 8,000 accounts, after 45 s, in three alternating runs: 4.9 to 5.0
GETs for 100 reads against 5.0 to 5.1, at 45 MB/s against 10. Conditional writes that wait fell from 0.3% to 0.06%. With the GET limit, which allows 4.6, a shared
run failed 1.2% of reads in its first two minutes, and none after that, at 4.0.

What remains is first reads of rarely read accounts, which take minutes to learn. Nodes also own unequal bytes, 242 to 579 MB in that run, because placement
follows requests, and the misses of a fuller disk rise steeply. Lower ranks gain under a tenth, and would spend the conditional writes' margin.
