# Table format

This entry has version 1. [heads.md](heads.md) continues it with partitions, summaries and heads.

**Problem.** A table is read over a 50 to 500 ms link, so rounds of GETs matter more than bytes. Writing it competes with
the write path for CPU. Account revisions must be answerable from memory.

## Pebble's sstable against a format of our own

Pebble v2.1.7 without cgo, format Pebblev4, zstd, against `internal/storage/table`. Both had 32 KiB blocks and a 16-bit
filter, and wrote 20,000 sorted records of 1,000 bytes, four an account, to memory. Five alternating runs in a scratch
module, on a shared machine with a load average of 32; the ranges include the cold first run.

| Per record | Pebble | Own |
|---|---|---|
| write, random values | 3.6 to 11.1 µs | 0.35 to 1.6 µs |
| write, text | 9.5 to 14.9 µs | 4.7 to 6.7 µs |
| scan, random values | 0.27 to 1.05 µs | 0.26 to 0.34 µs |
| scan, text | 2.2 to 2.9 µs | 1.1 to 1.7 µs |
| size, random values | 1,029 B | 1,045 B |
| size, text | 211 B | 235 B |
| reads to open | 3, before the index and the filter | 1, with both |

The comparison favours Pebble on size, because its records had no revisions and no accounts. It favours ours on time,
because the zstd levels were not matched and Pebble was not given a setting that skips compression.

**Choice.** Our own format. Besides the CPU, it has what Pebble would need a second structure for: an account directory in
the same GET as the index and the filter, and row counts in the index, from which a list plans one round of GETs.

## Details

- **Request IDs are rows** under the empty account, not a section with its own code. They get blocks, the filter, range
  splitting and the cache for free, and a new owner looks one up like a record instead of loading them all. They sort by
  time, so a merge drops the expired ones by starting after them.
- **Metadata** is 15.7 B a record in a checkpoint of 7,000 Zipf writes, and is used in its stored form.
- **Skipping compression.** A byte sample alone would store a repeated random value raw. So a sample only permits skipping
  up to 64 blocks after a real attempt has failed.
- **Filter before directory.** A cached point read through three runs spent 59% of its time in directories. Asking the
  filter first, in tables without a deletion, took it from 4.3 and 4.6 µs to 2.0 and 2.3 µs.
- **Wrong guess.** A merge checksums each block twice, when fetched and when decoded. Removing the second pass made it
  slower: 1.61, 1.70 and 1.75 µs a record, against 1.60, 1.56 and 1.63 with it. The likely reason is that the sequential
  pass prefetches the block for the scattered reads that follow. A real prefetch [replaced it](storage-cpu.md).
