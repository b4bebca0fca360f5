# Memtable and request IDs

This entry has the first design. [storage-cpu.md](storage-cpu.md) continues it with batches and prefetching.

**Problem.** `Evaluate` and `Apply` run on the event loop for every write. The goal was well under 1 µs for a 1 KB put,
and 1 to 2 µs a record for checkpoints and merges together. Both are **missed**.

`BenchmarkWrite/shards_68` and `BenchmarkRewrite`, random values, old and new alternately. The 32-core machine was shared,
with a load average of 12 to 22, and was never measured quiet.

| µs a record, six runs each | First version | Second |
|---|---|---|
| `Evaluate` + `Apply` | 2.41 to 3.05 | 1.86 to 2.28 |
| checkpoint | 2.57 to 3.16 | 1.82 to 2.43 |

One merge costs about 1.6 µs a record. With compressible text, the first version took 9.4 µs for a checkpoint and 8.7 µs
for a merge; compression has not changed since.

## What changed

The first version found an account in a Go map, compared its name in the account's last entry, and compared the new key
with the last one. Both comparisons read an old entry through two or three dependent cache misses.

- An account is now identified by two independent 64-bit hashes, one keyed with a secret, in a table of 4-byte slots. Its
  state fills one cache line, including a prefix of its highest key. A rising key reads no old entry.
- The memtable keeps each entry's request ID and digest, 32 B. Before, a checkpoint parsed and checksummed every entry
  again, which was 0.47 s of its profile.

The two were measured together, but the first affects only the write and the second mostly the checkpoint.

## What was left

The profile is flat, and looks like memory latency. Of about 1.6 µs sampled: the account's slot and state 0.28, parsing
the write twice 0.3, the request map 0.25, the row array 0.2, the digest 0.18, appends 0.16, and the first read of the
entry 0.1.

## Designs not built

- A skip list or B-tree for the shard compares about log n old entries for every write. A sorted array for each account
  needs no comparison in the common cases, and a limit of 16,384 rows a memtable bounds its worst shift to 64 KB.
- A request table for each shard needs many small time windows when a node has 2,048 shards. There is one for the node,
  in 64 ms windows that are dropped whole. Each ownership mixes a number of its own into the keys, so the requests of a
  truncated log never match again. A request is accounted as 52 B for 60 s: 530 MB at 170,000 writes/s on one node.
