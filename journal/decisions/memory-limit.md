# Staying within the memory limit

## Problem

The [reservations](flow-control.md#limits-that-sum-to-the-budget) summed to `--memory-limit`, but floods took nodes of 256 MiB to 269, and nodes of 96 MiB to 142.
Wrong guess: fragmentation, bucket connections, or the flood that was running. Heap profiles showed that most of the excess was left over from an earlier load.

| Cause | In the profiles | Change |
|---|---|---|
| Each of the gateway's connections kept two buffers of its largest write | 40 to 48 MiB with six nodes | An idle one keeps none over 256 KiB |
| The socket copied what the kernel did not take, and a reply was copied into its result | By the code, 4 MiB each | Batches are written in parts, and a large reply keeps its buffer |
| 32 free send buffers of up to 1 MiB, and stale references to them | 10 to 15 MiB, with those in use | A quarter of the clients' memory |
| All nodes sent the gateway a page at once | 20 MiB | Replies over 256 KiB take turns for half of the garbage's share. A turn ends after 250 ms, so a stalled node blocks no other for long |
| A block was reserved after it was read and had waited for a processor | 10 to 20 MiB | One over 384 KiB is reserved first |
| A follower's scratch entries pinned the last large frame | 4 MiB | They are cleared |

`qshard-check storage overload --duration 6s --memory-limit SIZE`, with two or three clusters on eight shared cores. Each figure is the highest of a run's 13 loads, in MiB.

| Version | 96 MiB | 256 MiB |
|---|---|---|
| `423436e` | 116\*, and no write of 16 KiB or 4 MiB was served | 236 |
| Before | 142\* | 258 |
| The first three changes, not measured apart | 111\* for reads, 88 for writes | |
| **All** | 88, 91, 90 | 230, 233, 234 |

\* With `--duration 4s`.

**Not fixed.** In one run the disk of the stand-in and the caches filled up. The write floods then reached 109 of 96 MiB and 284 of 256, and `423436e` 263 of 256. We have no profile of that. Pausing the stand-in for 10 s under 4 MiB writes, with 512 shards, did not reproduce it: 77 and 224 MiB.
Peers' incomplete frames and send buffers were [bounded later](../bugs/peer-buffers-not-reserved.md).
The kernel's 2 MiB for each peer is outside the process, but within a cgroup.

## A larger buffer

`--buffer-limit` enlarges the other logs to three times its value, until the memtables would be smaller than the buffer. That is 1.4 times the default, which covers
`423436e`'s highest value from 256 MiB up.

## Bodies that wait for the bucket

Conditional writes and `/v1/reads` hold their body's share until they end. In `TestRequestsThatWaitForBucketDelayNoPlainWrite`, plain writes timed out in all eight cases.
Such requests now first take a share of half the budget. The gateway cannot know which conditions are local, so those over 2 KiB still wait for each other.
A batch whose first condition follows its first 16 KiB already holds its main share. If it waited, it could deadlock with the others, so it is refused.

## The overload table

Three alternating runs on a machine of 32 cores. Its host withheld processors in the last two pairs. The nodes share one loopback device, so the figures compare only with each other.
Commit `9ac7d9e` has the scripts in `scripts/overload`. The rows are `unshare -rn python3 table.py BINARY:ROW`, with ROW 1, 2, 3, 4 and 7.
Each list has its own `End`, so none shares a request, and the flood reaches the node.

| Flood | It gets: `423436e`; now | Others' write p99, ms: `423436e`; now |
|---|---|---|
| 12 accounts offer 64 MB/s to nodes of 256 MiB, with PUTs of 2 s | 23, 23, 23%; **18, 18, 18%** | 7.0, 46, 106; 4.3, 91, 31 |
| 200,000 lists of 50 KB a second | 10,500, 7,000, 8,100; 23,600, 11,500, 11,200 | 5.9, 19, 20; 3.7, 23, 36 |
| A tenth of that, on 1.1 Gbit/s | 2,290, 1,990, 2,150; 2,320, 2,090, 2,180 | 17, 37, 35; 16, 69, 60 |
| 64 MB/s on 1.35 Gbit/s | 42, 41, 41%; 44, 41, 47%, but later: 410 to 419 a second; 373 to 382 | 47, 66, 62; 61, 70, 61 |
| 9,000 writes/s on 1.5 Gbit/s, and the owner is paused for 14 s | 93, 92, 95%; 92, 99, 96% | 551, 578, 784; 375, 277, 334 |

The last row's longest outage was 3.0, 2.8 and 2.5 s, and is 2.6, 2.6 and 2.5. Only there did other accounts' writes fail: 239, in one run of `423436e`.

**The first row is worse.** It follows the memory that writes may take, which is 48 MiB instead of about 63. Single runs on shared cores:

| Change, by itself | The flood gets |
|---|---|
| None | 17% |
| A buffer's reserve of 6% instead of 25% | 16% |
| Two or three times the memory for checkpoints | 18%, 17% |
| Writes may take 60% or 67% of the other logs, instead of 33% | 21%, 23% |

## A failover during that flood

To check the last option, we killed the busiest node after 12 s. That rejected it, and showed that small nodes already missed P5: half of their other logs was
set aside for downloads, so a busy shard waited for memory through several checkpoints.

| Longest outage, s | PUTs of 2 s | PUTs of 50 to 500 ms |
|---|---|---|
| `423436e` | 3.8, 3.6 | 2.2 |
| Before | 16, 23, 20, 27, 21 | 2.7 |
| Before, with 67% for writes | 33, 25 | 12.5 |
| Before, with nodes of 1 GiB | 4.6 | |
| **Downloads get a quarter of the other logs** | 8.6, 14.3, 5.0, 10.3, 9.1 | |
| No room is set aside, which can exceed the limit | 6.1 | |

That is still longer than in `423436e`, and writes are refused meanwhile. Nodes under 640 MiB also download up to half as much at once, which was not timed.
Not tried: setting the room aside only while a stream is read.

## Large pages over HTTP

Two causes took a node of 96 MiB beyond its limit.

| Cause | Peak, MiB | Change | Then |
|---|---|---|---|
| Equal reads share a reply, and each handler copied it before it asked for memory | 251, with 160 connections | The client reserves before it copies | 66 to 68, with 80 |
| The client collected a reply that its caller then dropped. The live heap was 34 MB, but garbage came faster than it was collected | 102, 102, 106 | It reserves at the reply's header, and otherwise skips the bytes | 94, 94, 92 |

The first row is `TestLongLargestPagesOverHTTPFitSmallestNodes`, and the second `qshard-check storage overload --overload 'HTTP, 4 MiB pages' --memory-limit 96MiB` on a busy machine.
**Not fixed:** the owner still reads and sends each skipped page, so that flood of 256 connections got only 5 to 11 pages in 8 s.
