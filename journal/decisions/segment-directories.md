# Directories in segments

## Problem

A recovery that needed a dead process's stream downloaded whole segments through a window of bytes. Where a segment was as large as the window, the GETs
were serial. In seed 94983 one node needed 5 of 16 shards from three streams and made 50 GETs in a row, at 0.28 s each. After 13 s the shard moved,
and its next owner started again. The simulator's bound for such seeds had been raised from 15 to 30 s.

Of the five seeds on record, only that one still failed on the commit that recorded them. So we ran the 1 in 18 of seeds 1 to 100,000 that have a 500 ms bucket and a window of at most
3,000 bytes, and timed each recovery of a shard whose replicas had all ended.

## Design

A first guess was that ranged GETs alone would do. The arithmetic says otherwise. At 1,000 writes/s a node's segment has about 1 MB, and a window of 64 MiB with 128 GETs makes a request cost as much as
512 KiB. A cold start of 60 nodes reads 36,000 segments, which is 6.5 s of the bucket's 5,500 GETs a second. So the index must cost almost no request.

| Where the index is | Extra GETs for 600 segments | Extra bytes in a segment of 68 runs |
|---|---|---|
| Each segment has its own | 600 | 0.6 KB |
| Each segment has the whole stream's | 0 | 360 KB |
| Each has those of its group of 16 so far. Chosen | 37, in one round | 5 KB on average |

- Each run has its own checksum, mixed with its stream, sequence and shard, since a range of a foreign object would otherwise pass.
- Runs share a GET across gaps of up to 1/128 of the window, and up to 1/16 of it in all.
- The sizes are known first, so a recovery reserves its memory before the download, and a shard that does not fit is not downloaded.
- A run larger than 1/16 of the window counts as 1/16, because its memory is reserved. So 16 GETs always run at once.
- The rounds of 8, 64 and 512 segments for a log's tail are gone, and with them the second attempt that read whole streams.
- The last header is read while the seal is written or checked.

## Results

| Code | Restores | p50, p99, p99.9 | Longest |
|---|---|---|---|
| Whole segments, with a span of 6 windows | 7,681 | 5.4, 8.6, 12.1 s | three over 15 s |
| Directories, with the span | 7,560 | 5.3, 7.5, 8.9 s | 11.3 s |
| Also: a collected group is skipped, and the logs are limited to 16 windows instead | 7,547 | 5.3, 7.5, 8.9 s | 10.1 s |
| No limit at all; the first half of the seeds | 3,606 | 5.3, 7.4, 8.3 s | 9.0 s |

The parts of the second row were not timed apart. Its 11.3 s was a mistake of ours: a group whose header had just [expired](erasure-invariants.md) had no directories, so its
segments were asked for whole, one at a time.

## The span goes, and a limit on the logs stays

The [stream span](stream-span.md) checkpointed every shard once its node had written 6 windows, because a quiet shard's recovery paid for its neighbours' bytes. It no longer does, so the span
is deleted, with the 7 to 16 PUTs a second that it was calculated to cost.

The simulator needs no limit, but it has no bandwidth. A real node downloads about a window in 0.3 s, and with 4 processors and 11.8 GiB its memtables can hold 38 windows, which is 11 s. So memory pressure
also starts at 16 windows. That is 1 GiB on such a node, whose logs average 0.3 GB at 60,000 writes/s on 60 nodes, and 1 GB if the spike lasts ten minutes.

## Real processes

`qshard-check run successive-deaths --nodes 15 --shards 1024 --rate 45000 --read-ratio 0.1 --keys 1000000 --warm-up 120s` on 16 cores. Each node then has one processor, so the warm-up writes more
than its limit of 16 windows. Later trials follow at once, so their logs may be shorter. Each figure is the longest time until the shards were writable.

| Run | Deaths 2 s apart | The same, after a feed's loss | 3, 5, 10 and 20 s apart, with and without that loss | From the kill of all nodes to service |
|---|---|---|---|---|
| `1917680`, nodes of 1,280 MiB | 3.1 s | 1.4 s | not run | 13.3 s |
| `ae0e65a`, nodes of 2 GiB; to save disk, no history and a cache of 256 MiB | 3.4 s | 1.6 s | 1.2 to 1.8 s | 14.5 s |
| `c657266`, nodes of 1,280 MiB | 3.3 s | 1.6 s | not run | 12.1 s |

Six nodes of 68 shards, each with ten minutes of log at 1,000 writes/s, were ready 11.3 s after the last start of a staggered cold start, in one run on busy cores.

The [cold start with a sixth of the memory](recovery.md#fewer-passes-over-streams) gains less, since it also waits for checkpoints between its passes:

| Code | Last start to ready | Peak memory, of 256 MiB |
|---|---|---|
| Whole segments, with the span, which leaves shorter logs | 16.3 s | 237 MiB |
| Whole segments, without it | 32.9 s | 237 MiB |
| Directories | 24.3, 25.8 s; on busy cores 38.2, 34.1 s | 232, **257**, **276**, 243 MiB |
| Also: a withdrawn admission drops its runs | on busy cores 49.6, 34.8, 32.4 s | 234, 252, 236 MiB |

Reserving memory first had opened a leak: the runs of a shard that moved during a pass stayed until its end, while other recoveries took their memory. The node with the largest heap in the run of 276 MiB was
evicted at about that time, which fits, but we have no profile of that peak. Profiles of lower peaks show 60 MB of downloaded entries, within their limit, among 190 MB.

## A cascade on three nodes

Three machines with nodes of 4 GiB, started on a restore of 60 nodes with several GB of log, were not ready after 140 s. They marked each other down 14 times. We suspected the downloads,
and reproduced it with a cold start of three such nodes with 4,096 shards, each on one core. Downloads took 4% of the CPU, and a quarter of the event loops' time went to encoding the replies to fetches.
After an eviction, over a thousand recoveries had each asked one peer for 512 KiB. Now 32 fetches await a peer at a time. One run each; the second had about a sixth less log.

| | Last start to ready | Peak memory, of 4,096 MiB | Nodes fell silent |
|---|---|---|---|
| No bound | 87 s | 4,788 MiB | all three |
| 32 fetches | 62 s | 3,353 MiB | none |

That still misses 30 s. One node was still evicted for slow links, and one owned all shards. Prefaulting the heap took 17% of the CPU, and the linear search in `Engine.WarmShard` 5%.
The restore on separate machines was not repeated.

## Not built

Ordering a segment's runs by replica set would make one successor's runs adjacent. It gains nothing when substitutes are spread.
