# The data part of a lookup

**Problem.** After [cheap lookups](cheap-lookups.md) and [merged rows](merged-rows.md), a worker still took 17.6 µs for the lookups of a request of the uniform mix, and 14.5 µs with 20 reads a write.
About 10 µs of the first were for data: 4.3 in reads of the disk cache, 2.0 in decoding key blocks, 1.3 in value blocks, and the rest in checksums, searches and rows. The aim was to halve that.

**Missed.** The changes below take about 14% from a uniform lookup and 18% from a Zipf one, by the product of their own gains in a microbenchmark. On a node they took 8 to 11% from Zipf lookups, and showed no clear gain for uniform ones.

## Measurement

`BenchmarkLookups` with one thread, 15,000 accounts and 80 MiB. It has no memtables. The machine was so busy that one binary took 9.4 and 17.3 µs in consecutive runs, which hid every gain.
So all candidates ran **at the same time on one processor**, where they share the noise, and runs of equal cost then agreed within 2 to 3%, which is as much as the smaller gains. That also makes the processor's caches colder, as on a node.
Figures are CPU time in µs, before → after, and each pair is one such run. Only a pair compares. Some of the dropped attempts had 110 or 140 MiB.

| Change | Uniform | Zipf |
|---|---|---|
| 1. Key blocks: columns parsed once, names without stalls. Alternating runs, not simultaneous | 11.4 → 9.8, 12.2 → 10.2. The profiles explain only 0.6 of that, or 5% | Not measured |
| 2. Gets and conditions from merged rows, and their rows in one copy | 11.4 → 11.5, 10.4 → 10.5, 19.1 → 19.0 | 6.5 → 5.9, 5.8 → 5.2, 10.7 → 9.0 |
| 3. `O_NOATIME` | 21.0 → 20.4, 21.8 → 21.2 | 9.4 → 9.4, 10.1 → 9.9 |
| The same, with a prefetch of the slot that records the read | 18.3 → 17.8, 19.0 → 18.1 | 7.9 → 7.8, 7.6 → 7.4 |
| 4. lzpack for more key blocks | 16.2 → 15.5, 20.3 → 19.9, 15.5 → 14.9 | 6.6 → 6.4, 8.4 → 8.0, 5.4 → 5.3 |
| 5. CRC-32C with AVX-512 | 18.0 → 17.3, 18.0 → 17.6 | 7.7 → 7.6, 7.3 → 7.1 |

1. A name was copied from its predecessor with one wide load, which cannot be forwarded from the two stores that had just written it. The first 24 bytes now stay in registers.
2. Most gets ask for one of a collection's newest records, and most conditions for a key above them. Merged rows answer both with one lookup in the cache. Only lists build them.
   They have the encoding of a page, which repeats the collection's name, and no longer a structure of 40 bytes for each row. With an expiry, or for keys only, a list still takes them one by one.
3. Each `preadv2` checked whether to update the file's access time. The first after a write did so, which is a change of the inode by a thread that must not wait for the disk.
4. lzpack took just over an eighth more than zstd for 12% of the key blocks, and by the profile zstd took over ten times as long for each. Keys may now take a third more. The data set grew from 879.0 to 880.9 MB.
   Existing tables gain when they are next merged.
5. Checksums were 2.2% of an owner, half of that for the frames of replies. The benchmark also has one for each page. Processors without `VPCLMULQDQ` use `hash/crc32` as before.

## On a node

`qshard-check capacity --quick --pending 2000` for 6 s, with changes 1, 2, 3 and 5 reverted and present. The data preceded change 4. The rows are in the order of the runs, and no request failed.

| Mix | Changes | Requests a second | The owner, µs | Of that in `AppendPage` |
|---|---|---|---|---|
| 20 reads a write | Without | 306,000 | 19.4 | 10.9 |
| | With | 305,000 | 18.2 | 9.7 |
| Uniform | Without | 252,000 | 28.0 | 17.6 |
| | With | 248,000 | 28.2 | 17.4 |
| 20 reads a write | With | 331,000 | 17.7 | 9.5 |
| | Without | 323,000 | 18.7 | 10.3 |

The uniform mix has only one pair. The decoders of values and of zstd, which did not change, took 9 and 18% more in its second run, so the machine may have hidden a gain.

## Dropped

| Attempt | Uniform | Zipf | Why |
|---|---|---|---|
| No `cachestat` at all, as the limit of sharing one among a read's blocks | 20.4 → 19.2, 21.2 → 20.0 | 9.4 → 8.8, 9.9 → 9.5 | A hung disk needs it. Sharing could remove only the calls for value blocks, whose file is already in the processor's cache |
| One read for the adjacent value blocks that precede the next row of any other input | 15.2 → 14.8, 17.5 → 17.4 | 7.1 → 7.3, 8.8 → 8.8 | No clear gain |
| No search for the group and the value block of each row | 17.8 → 18.0, 18.1 → 18.0 | 7.8 → 7.7, 7.4 → 7.3 | **Wrong guess: that the work for each row matters** |
| No prefetch of a cached key block | 20.0 → 21.2, 19.9 → 20.5 | 9.2 → 9.6, 9.2 → 9.5 | It is costly in a profile, but less so than the misses |
| A prefetch of all its names | 17.7 → 17.9, 15.8 → 16.0 | 8.0 → 8.5, 6.6 → 6.5 | No gain |
| Merged rows only as long as the longest page so far | 20.0 → 20.2, 19.9 → 19.6 | 9.2 → 9.4, 9.2 → 9.3 | No gain |
| A full cache admits one in 251 repeated blocks, and one in 2 collections | 15.2 → 15.3, 17.5 → 17.4, 17.7 → 18.2, 15.8 → 16.0 | 7.1 → 7.1, 8.8 → 8.4, 8.0 → 7.4, 6.6 → 6.2 | Blocks that only gets read would enter 15 times later. The benchmark has no checkpoints, which invalidate merged rows |
| Both of the last two, with every repeated collection admitted | 17.7 → 18.1, 15.8 → 15.8 | 8.0 → 7.3, 6.6 → 6.0 | **The best lead left**, about 2% of an owner under Zipf. On a node, admitting all [lost through its garbage](merged-rows.md), and we did not repeat that run |

## What stands in the way

A uniform request reads 1.55 blocks of about 2.4 KB. A first page with random keys takes a key block and a value block from each of up to six runs, and in a table's stripe those two lie tens of kilobytes apart.
The system calls are 28% of a lookup. In the kernel the largest parts are the copy and the search for the page, which are misses of the processor's caches that a blocking call cannot overlap.
Decoding is about a sixth, and the rest is flat. By calculation the first pages of all accounts take 360 MB, so no policy for the cache's 80 MiB helps this mix. What would help is fewer runs, or a format that puts a hot key block beside its values.
