# Keys apart from values, and reads on the event loop

**Problem.** With disk for a third of the data, a condition on an old record needed its 32 KiB block from the bucket. A read from disk failed on the event loop,
restarted in a task, decoded such a block for each run, asked for its confirmation only then, and had its page copied three times.

Figures are from a shared, busy machine unless they say otherwise.

## Codec and block size

The main benchmark's values have 257 bytes on average. Stored bytes a value, and µs to decode a block, best of five:

| Block | 2 KiB | 4 KiB | **8 KiB** | 16 KiB | 32 KiB |
|---|---|---|---|---|---|
| **zstd, fastest** | 106; 5.0 | 97; 6.3 | **90; 11** | 86; 20 | 84; 33 |
| zstd with a 4 KiB dictionary | 93; 6.7 | 89; 8.8 | 86; 15 | 83; 29 | 82; 66 |
| s2 | 151; 0.9 | 142; 1.6 | 136; 3.4 | 132; 6.2 | 128; 17 |
| s2, then Huffman | 116; 5.2 | 108; 7.2 | 104; 12 | 102; 21 | 102; 33 |

s2 decodes three times as fast, but takes half as much space again, and space decides a small disk's misses. So it does against 4 KiB blocks, which cache more
finely and still made 2.30 GETs for 100 reads against 2.09. A dictionary saves 5% for a third more time, and a second part to load.

Names lose their shared prefix, and zstd takes the rest from 27 to 17.7 bytes. Numbers are bit-packed columns that are used as stored. A key block names its value
blocks, so the partitions index only key blocks.

| Bytes a record, 5.5 million records | Values | Keys | Metadata | Heads | All |
|---|---|---|---|---|---|
| Format 2 | 116.6, with keys | | 3.6 | 4.9 | 125.1 |
| Format 3 | 90.0 | 23.3 | 4.0 | 0 | 117.3 |

Five sixths of these keys are random subjects of 32 or 46 characters, so they are near their entropy.

**Wrong guess.** One CRC covered all value blocks of a key block, for merges. A test with another cluster's table passed it: the CRC of blocks that each end in their
own CRC does not depend on their content. It is now an xxHash.

## Heads

`BenchmarkSmallDisk` with 8,000 accounts, changed to take the disk size, the distribution and the earlier data set. GETs for 100 reads in the third minute:

| Data and mix | Disk, as a share of the runs | No heads | Heads of 10 |
|---|---|---|---|
| 500 records, social, Zipf | 36% | **2.1** | 3.2 |
| The same, uniform | 36% | **7.1** | 11.9 |
| The same, Zipf | 25% | 9.6 | 9.3 |
| The same | 18% | 28.8 | 46.0 |
| 50 records, newest 10, uniform | 67% | 0.9 | |
| The same | 48% | 15.0 | **0** |
| The same | 36% | 44.3 | 36.4, and **0** once heads outrank keys |

The others were measured with keys above heads in the cache's order. On running nodes and an earlier cache, heads of 30 records were worse than those of 10:
14.5 against 11.9, and 5.4% of conditional writes waited against 0.9%.

**Wrong guess.** The first plan removed heads altogether, since the cache can keep the blocks with each collection's highest records. But a block has 30 records, so
where collections are short those blocks are nearly all blocks. A cluster with the disk that the previous release advised would have lost its reads at finalization.
Heads now exist where the disk is below three times their share of the runs: 23% of the first data set. A flag was rejected because its default would be wrong
for one of the two, and a rule on the observed reads because one crawl could flip it.

## Misses

A miss takes keys and values in one round. As two GETs for every table, a cold get took three in all, so they are one if the gap is under 128 KiB.
Each also takes the account's neighbouring records. That gains nothing in the benchmark, whose old gets are independent: 2.09 GETs against 2.06 without.
It stays for readers that follow one old record with others, and it keeps lists over many tombstones within their test's 100 GETs, from 117.

Reads that waited for the bucket were charged to the memtables' memory without a bound, which stopped a small node's writes for 15 s in the simulator. Their charge now ends at their share.

## The cost of a read

The event loop reads cache files with `preadv2(RWF_NOWAIT)`, which fails instead of waiting for the disk. `mmap` was rejected because a page fault cannot be refused.
Blocks are decoded into reused memory, and enter the memory cache at their second read within 4,096. A read that does need a task asks for its confirmation first.
A page is built in the buffer in which it waits for that.

An account that lies within one partition now skips the second search of the root, and the memory cache is a chained table instead of a `sync.Map`, which was 6% of a
node's profile. Together with a shorter path for one-byte varints, a create-only condition went from 8.0 to 5.3 µs. Pages did not change beyond the noise.

`go test ./internal/storage -run '^$' -bench DiskRead`, once on a quiet machine, in µs. The accounts are drawn uniformly, and any large one is in all eight runs.
Both formats are read on the event loop. The roofline is a calculation: only the decompression of the blocks that the request needs, from the first table.

| | Format 2 | Format 3 | Roofline |
|---|---|---|---|
| Create-only, absent | 64 | 5.9 | |
| Condition on a record | 83 | 22 | 4 |
| Get | 89 | 40 | 15 |
| 50 posts; 100 posts | 301; 378 | 184; 282 | 60; 105 |
| 50 likes; 100 likes, from every run | 588; 669 | 275; 331 | 120; 150 |

**Missed: the roofline, by two to three times.** In the profile zstd has 29%, the rest of decoding keys 12%, searches 12% and `preadv2` 9%, all with cold processor caches.

## Against `423436e`

`qshard-check benchmark --accounts-per-node 8000 --gets-per-node 0 --warm-up 14s --duration 7s spike uniform`: six nodes on a quiet 32-core machine, disk for everything,
three alternating runs. The GET limit was lifted so that the old release could finish.

| | `423436e` | Format 3 |
|---|---|---|
| Zipf: read p99, ms | 397, 403, 399 | 7.6, 6.3, 6.8 |
| Write p99, ms | 13.6, 9.0, 8.5 | 7.7, 6.5, 7.0 |
| GETs for 100 reads | 4.7 | 0.06 |
| Conditional writes that waited for the bucket | 0.36 to 0.38% | 0 |
| CPU for a write and its reads, µs | 427, 365, 366 | 159, 140, 146 |
| Uniform: read p99, ms | 455, 453, 453 | 9.2, 6.7, 6.3 |
| GETs for 100 reads | 8.9 to 9.0 | 0.17 |
| Stored | 2.91 GB | 2.70 GB |

No read waited for the bucket. The uniform phase's GETs are about one for each shard, and it contains the 25th second, at which owners first audit their manifests.
**Missed: 5 ms.** The median rose from 2.2 to 2.9 ms at under half the CPU, which points to the collection of frames and not to storage. The load itself sent 1% of its requests 2 ms late.

With `--disk third --nodes 3 --racks 3 --shards 54 --memory-limit 256MiB --writes-per-node 270 --warm-up 60s --duration 60s steady` on the shared machine, 0.035 and 0.041% of the conditional writes
waited, against 0.37 to 0.41%. Reads gained nothing there: 6.1 and 6.2 GETs for 100, against 5.2 to 5.4. The keys take the room that the old release gives to blocks.

Finalizing a cluster of that size under load, with disk for everything, rewrote its 1.5 GB and removed its heads within 21 s. No request failed or waited for the bucket.

## Data beyond the page cache

`--evict-page-cache --accounts-per-node 2000 --memory-limit 256MiB`, with six nodes, the bucket and the load on 12 shared cores. At the normal rate, reads had a p99 of 4.0 ms and
writes of 3.8. **The uniform spike saturated those cores**: 480 µs for a write and its reads against 223 without eviction, and a read p99 of 864 ms against 76. An earlier run
on a busier machine had 4.6 s. The event loop used 43% of a core. A read that misses repeats its work in a task, which allocates and caches every block. [Read latency](read-latency.md) has the causes.
