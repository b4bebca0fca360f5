# The write path

**Problem.** At 200,000 requests a second, a node owns 67,000 conditional writes of 1 KB, follows twice as many, and is the successor for half of those. With the reads' share,
its event loop has about 7 µs for a write in all three roles. It took 9 without any system call.

`go test ./internal/core/replica -run '^$' -bench WritePath` passes real frames between three replicas, with Zipf accounts, three collections and random keys in two of them.
It leaves out sockets, tables and the collector.

## Where the time went

A profile of one of four nodes, which owned 25,000 unconditional writes a second, on a shared machine:

| Part | Share of the loop | Elsewhere | Relative to the loop |
|---|---|---|---|
| System calls of peers and clients | 28% | First touches of the heap, until it has its size | 39% |
| Memtables, as owner and successor | 13% | Building tables | 14% |
| The rest of handling a request | 20% | PUTs: sends, the SDK and its CRC | 14% |
| Checksums of frames | 7% | Writing the disk cache | 7% |
| Following, without the index | 7% | Encoding segments | 4% |
| Building appends, and their replies | 10% | | |
| Stack traces for the heap profile | 3% | | |

Signing does not show in the profile, and compression is 3% of the loop's time, because these values are random. Conditions double the owner's work: it searches the account
once to evaluate the write and once to index it.

**Roofline.** A write needs five copies of 1 KB, three of them to memory that is in no cache, and six checksums or digests. That is about 1.5 µs here.
Five dependent cache misses, at about 0.2 µs on this shared machine, add 1 µs. So 2.5 µs without the kernel.

## Steps

Each row adds to the one before, in three alternating runs at a load average of 35 on 32 cores. The machine's speed varied by 30% between runs. No step changes a follower's
work, so the last column divides by it.

| Step | Owner, µs | Successor | Follower | All three, in followers |
|---|---|---|---|---|
| Before | 5.7, 6.2, 5.9 | 2.5, 2.7, 2.4 | 0.83, 0.89, 0.85 | 10.8 |
| A row's summary has a prefix of its collection | 6.1, 4.5, 4.9 | 2.6, 2.0, 2.2 | 0.96, 0.69, 0.78 | 10.1 |
| Not kept: a search loads seven candidates at once | 5.5, 5.6, 4.7 | 2.4, 2.5, 2.1 | 0.87, 0.87, 0.75 | 10.1 |
| Accounts are behind slots of 4 bytes, not in a map | 5.0, 4.0, 4.1 | 2.0, 1.6, 1.8 | 0.80, 0.63, 0.70 | 9.7 |
| A conditional write is indexed at once | 4.6, 4.5, 4.7 | 2.0, 2.0, 2.1 | 0.78, 0.76, 0.80 | 9.5 |
| A task indexes for the successor | 5.1, 5.0, 4.6 | 0.86, 0.87, 0.76 | 0.84, 0.85, 0.75 | 8.0 |

So the loops take 26% less, about 6.5 µs, which is 2.6 times the roofline. The last step saves no processor time: its task takes 1.4 µs.
The heap profile now has a sample for 4 MiB in place of 512 KiB, which was not timed.

- The worker that searches the tables for a condition also searches the frozen memtables, which a shard under heavy writes nearly always has. The benchmark has none, and that gain was not timed.
- Without the collection's prefix, each comparison across collections read an entry, which is two more misses. A row takes 16 bytes more, and an account about 48 fewer.
- An [earlier measurement](loop-stalls.md#what-the-older-optimizations-gain) saw no gain from such slots. Its writes had no conditions, so their misses overlapped in batches.
- A takeover waits for the running task, which has at most 1,000 entries, and indexes the rest itself. A memtable for each task would need no lock, but every later read would search them all.
- Wrong guess: that the search's chain of misses could overlap. Most accounts have few rows, and the rows of the hot ones are in the cache.

## What remains

The profile is flat: copies take 10%, and the misses in the memtable 20%. Not built:

| Option | Why not |
|---|---|
| A filter of keys, so that a create searches nothing | Each read of the shard makes the loop index the pending writes, so the search would only move |
| Prefetches across the writes of a batch | It could hide about 1 µs |
| Peers' sockets and checksums on workers | The largest remaining part. An acknowledgement would cross two more threads |
| Reusing a successor's chunks | A task may still read them. It would save 0.2 µs |
