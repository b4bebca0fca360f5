# Cheap lookups

**Problem.** On aged data three quarters of an owner's time for a request were lookups in storage. The aim of 20 µs for a request on all nodes leaves them about 12 µs.
They also had to scale from the event loop to several threads.

## Measurement

`go test ./internal/testing/dataset -run '^$' -bench Lookups -benchtime 150000x -threads 6 -data-dir DIR` reads the data set of `qshard-check capacity`: 30,000 accounts,
14.8 million records, 68 shards with 301 runs. The disk cache is in the page cache, and the memory cache has 110 MiB, over half of it for metadata. A third of the requests are
conditions of creates, a third lists and a third gets. There are no memtables, so hot accounts cost more than on a node. Every result is compared with the data set.

Figures are the process's CPU time in µs, with the collector. The machine had a load average of 55 to 95 on 32 virtual processors, and no counter of instructions. One loop
took 4.0 or 6.8 µs from run to run, so only alternating runs compare. We have no figures from a quiet machine.

| Step, three alternating runs | Uniform | Zipf |
|---|---|---|
| Before | 47.1, 49.0, 57.9 | 29.3, 30.9, 34.4 |
| 1. No shared lock or counter | 46.2, 48.9, 53.7 | 28.9, 29.6, 32.1 |
| 2. Prefixes, and all runs at once | 40.4, 42.8, 40.5 | 20.9, 24.7, 22.9 |
| 3. Less work for each block | 33.6, 36.4, 31.3 | 18.5, 21.0, 18.6 |
| 4. Packed blocks | 20.2, 25.5, 23.7 | 14.1, 16.9, 14.8 |
| The same with 1,000 MiB | 22.7, 21.6, 21.3 | 14.1, 14.3, 12.5 |
| 5. With 1,000 MiB, admission while memory is free | 14.5, 15.1, 14.7 | 11.1, 11.8, 11.3 |

From step 1 to step 4, in one run each, a uniform condition went from 6.7 to 2.6, a get from 34 to 17, and a list from 112 to 48.

**Missed: 12 µs with 110 MiB**, by a factor of two for uniform accounts, and by a quarter for Zipf.

**Roofline**, by calculation from the profile's unit costs. A uniform request misses 1.7 blocks. Each takes 3 µs in `preadv2`, mostly for cold kernel structures and the copy,
and 3 µs to decode. With about 2 µs of dependent loads, that is 12 µs. The Zipf mix misses 0.67 blocks, for 6 µs. The rest of its profile is flat, and mostly misses of the processor's caches.

## 1. No shared lock or counter

`TryReadDisk` spun on the catalog's mutex, and then sent 0.3 to 0.6% of the uniform requests to a task, even with no `Update` running. Now none goes there for that reason.
A table has two atomic bitmaps: its stored chunks, and those read since the last `Update`, which turns them into heat. A read that races with an eviction fails its checksum, and is repeated in a task.

What threads still share is the reference count of a file, in Go and in the kernel, and `TryPut`, which skips an admission instead of waiting. Descriptors for each thread were rejected: they would keep an erased file's bytes on disk.

## 2. Prefixes, and all runs at once

Metadata took 31% of a request, nearly all in cache misses: each step of a binary search read an offset, a varint row and its account. A parsed index or directory now has
8 bytes of each account name in an array, which is charged to the memory cache. A read takes each step for all its runs before the next, with a prefetch between. We did not measure the two apart.

An index from account to blocks across runs was not built. Each checkpoint would invalidate it, and it grows with the accounts instead of the working set. One filter for all runs has the same flaw, and could save at most 2 µs of a condition.

## 3. Less work for each block

Measured together: a disk read skips two `sync.Map`s, which were 5% of the profile; names are decoded with copies of fixed size; a key block is searched by group first, and
prefetched after a hit; a cached value block drops its stored bytes; a list's layers and iterators are reused.

## 4. Packed blocks

zstd was then about 45% of a uniform request. Over a third of that built Huffman and FSE tables, for each block of a few kilobytes.

| Option | Result |
|---|---|
| S2 | [Half as much space again](keys-and-values.md) |
| A zstd dictionary with 2 KiB blocks | Not built. It needs a decoder's state for each table and more system calls for a page, and holds users' bytes |
| **LZ77 with literals packed in fixed alphabets** ([lzpack](../../internal/storage/table/lzpack/doc.go)) | Below |

| | zstd | lzpack |
|---|---|---|
| Bytes of a value; of a key | 90.8; 23.3 | 92.5; 24.8 |
| The data set | 1.707 GB | 1.763 GB |
| Decoding a value block of 8 KiB; a key block, best runs | 9.3; 5.8 µs | 4.0; 3.0 µs |
| Building a table, for each row | 1.3 to 2.1 µs | the same within the noise |

A get or a reverse list also stops decoding at its highest value. Such a block never enters the cache.

The alphabets suit this data: JSON around base32 identifiers, times and lower-case words. **We measured no real records.** So the builder also gives every 16th block to zstd, and any block that lzpack
leaves above three quarters. Where lzpack takes over an eighth more, as for Cyrillic text, the table stays with zstd and gains nothing.

Only a block's encoding byte is new, so blocks stay self-contained, and GETs, verification, backups and erasure are as before. It is written from cluster version 5 on. Older tables change when they are next merged, and no merge starts for that.
The fourth version refuses a backup of such a cluster by its catalog.

What failed on the way:

- **The checks of erasure would have gone blind.** They search objects for markers, and inside zstd frames. A block therefore starts with a magic, and both checks look inside either kind.
- The first rule for choosing an alphabet assumed 5.5 bits for the rest of a run, so it never took a 6-bit one. Base64 grew to over twice its size, which a test of each alphabet showed.
- One `:` between two identifiers cost two sequences, and the sample chose zstd for all keys. A sequence may now end in any one byte.
- **Wrong guess: that mispredictions bound the decoder.** Separate streams for headers and distances gained nothing (4.2 to 4.3 µs), and unpacking without branches lost (5.5). It is bound by instructions.
  Slices of constant length saved about 15%. Unrolling saved 7% more, for three times the code, and was dropped. Vector instructions were not tried.

## 5. Admission

A block entered the memory cache at its second read within 4,096, so a large cache stayed mostly empty: 1.28 misses a uniform request after 200,000 requests, and now 0.27. With 110 MiB nothing changes.

**Wrong guess: that counting would choose better for a full cache.** A count-min sketch for each thread gave these misses a request, and was dropped.

| Misses until admission; until the counts halve | The old rule | 2; 2,048 | 3; 4,096 | 3; 16,384 | 4; 16,384 | 4; 32,768 |
|---|---|---|---|---|---|---|
| Uniform | 1.71 | 1.77 | 2.00 | 1.72 | 1.97 | 1.76 |
| Zipf | 0.67 | 0.67 | 0.83 | 0.65 | 0.73 | 0.65 |

## 6. Vector instructions

With AVX2, one sequence of instructions unpacks 32 literals of any width, so the decoder has no branch on the alphabet. It stops at anything unusual, and the portable loop then judges that.
In one pair of simultaneous runs, the uniform mix went from 25.1 to 20.6 µs, and Zipf from 16.1 to 14.0.

## Not built

- **One system call for a page's adjacent value blocks.** We estimate 2% of the mix.
- **A cache of encoded pages.** The pages of all accounts take an estimated 1 GB, so it would help only the Zipf mix, and each checkpoint would invalidate a shard's.
