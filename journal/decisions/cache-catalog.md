# The cache's catalog

**Problem.** With the table count of 30 days of the brief's load, a local read's p99 was 20 ms, and with 90 days 86 ms. The catalog was a slice of all claimed tables.
Each update, twice a second, walked it about ten times, and each download once more, under the mutex that a read from disk took. Every table had two bytes for each
chunk, stored or not, and no budget counted them.

**Decision.**

- Each change of a table subtracts it from all totals, adds it again, and moves it to its queues. A randomized test recomputes every total after each step.
- The fill has a queue for each combination of role, age and missing class. All that depends on the node's free room is then decided once for a queue. Eviction has one for each priority.
- A table's chunks are run-length encoded. Reads search an immutable copy that tells only what is stored, and note themselves in a hash set of fixed size.
- Only a table with a file or with heat has an entry. The others count in the totals, and the fill gives one an entry when its queue is empty.
- A claim visits only the runs that have changed.
- The catalog and the claims' manifests come out of the block cache, down to a quarter of it, and then out of a third of the logs' memory. Beyond that, status asks for more.

`go test ./internal/storage/cache -bench Catalog -cpu 8`, with 64 MiB tables whose index is stored, on a busy machine. The fourth version is `b8152a39`.

| | 100,000 tables, fourth version | Now | 500,000, fourth version | Now |
|---|---|---|---|---|
| One update, ms | 87 | 0.39 | 298 | 0.41 |
| Choosing a download, ms | 14 | 0.006 | 53 | 0.008 |
| A shard changes its role, ms | 58 | 0.8 | 228 | 6.4 |
| A read, with 8 threads and no update, µs | 3.9 | 0.48 | 4.9 | 0.58 |
| Bytes for each table, without its description | 2,519 | 438 | 2,608 | 528 |

| Option that was not built | Why not |
|---|---|
| Only drop the entries of tables without chunks, as the prototype did | Every table wants its metadata on disk, so on a real node nearly all have a chunk |
| Pages of 64 chunks, allocated on demand | First pages and reads are spread over a table, so nearly all pages would exist |
| A chunk size for each table | It costs GETs on exactly the disks that are too small |
| A bit set of reads for each table | It is the array that the encoding removes, or garbage for each table that is read |

**A wrong guess.** The excess first counted as excess buffers. Those are expected to shrink, so writes and the change stream wait for them, and a simulator seed
refused writes for 15 s. It now has its own bound.

**Left as it is.** A takeover changes the role of each entry, in a task: 0.9 s of one processor for 250,000, with the mutex released between shards. A start opens every file, because the
holes are the only index. That adds 5 s for 500,000 files, with 32 opened at once and their inodes in memory. With more files than descriptors, reads open them, under one of many mutexes.
[The count benchmark](../measurements/table-count.md) has the effect on a cluster.
