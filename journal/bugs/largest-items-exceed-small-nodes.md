# Several requests of 5 MiB at once can exceed a small node's memory

**Found by** the [seeded test of valid requests at the limits](../measurements/requests-at-limits.md). **It is open**, though [smaller](#fewer-copies) than described first.

**Symptom.** Nodes of 96 MiB reached 120 MiB, and nodes of 128 MiB reached 154. One node of 256 MiB reached 264, in about 15 runs. About 31 MiB of each figure are pages of the executable, which the kernel can drop.

**Cause.** Each budget admits one largest item whatever its size, so that every valid request can succeed. In heap profiles at the peaks, no site had much over two such items. There were ten to fifteen of 4 to 6 MB each:

| Work | Copies at once |
|---|---|
| A write over HTTP | The body, the decoded operations, the frame, and the link's output |
| A write at its owner | The input, the copy that waits for tables, the lookup's names, the entry, the segment, and the frames to followers |
| A follower's entry | The input and the entry |
| A change from the history | The collected operations, the write, the entry and the reply. A consumer group adds the input, the decoded change and its JSON |

A node of 128 MiB has about 61 MB of heap, and its live heap reached 94 MB. The collector ran every 20 ms, so garbage is not the main cause.

**Tried.** A guard noted after each collection whether the live heap had reached the runtime's goal. While it had, the node began only one frame or HTTP body of over 256 KiB a second.

| Seed, limit in MiB | Highest peak without the guard | With it |
|---|---|---|
| 3, 128 | 154 | 147 |
| 3, 96 | 119 | 118 |
| 4, 96 | 111 | 95 |
| 7, 96 | 109 | 102 |
| 20, 128 | 120, 130 | 133 |

It was not kept. A request makes most of its copies after its admission, and those of peers and consumers were not guarded. Leaving out all HTTP requests and consumer groups gave 120 and 94 MiB for seeds 3 and 7.

## Fewer copies

Heap profiles were then taken at each new peak of the live heap. They showed copies that served no purpose, and [polls without a budget](polls-hold-large-changes.md), which held up to 24 MB.

| Step | Change | Allocated before, in sizes of the write | After |
|---|---|---|---|
| A lookup | Its conditions refer to the write if that has little besides their names | 1.8 | 0.3 |
| Resolving adds or appends | The map of keys refers to the write, and appended keys share a buffer | 2.2 to 2.3 | Under 1.6 |
| A filtered change of a resolved write | It is encoded once, into a buffer of its size | 3.9 to 4.1 | Under 1.2 |
| A load from the history | Operations are collected in chunks, and copied once into the entry | 7.5 | 2.9 |

A write over HTTP no longer keeps its decoded operations while it waits. Decoded operations, past reads and the sweep share repeated names.

These are the highest peaks of single runs in MiB, with up to four runs at once on five CPUs. About half had the profiler, which adds about 2 MiB:

| Seed, limit in MiB | Before | After |
|---|---|---|
| 3, 96 | 108, 110, 112, 120 | 97, 99, 104, 104, 106, 112 |
| 7, 96 | 104 | 90, 91 |
| 3, 128 | At least 116; 127, 128 | 116, 117, 126, 135, 136 |

So the smallest nodes gain about 9 MiB on average. At 128 MiB these few runs show no gain.

## Earlier collections

The peaks include 5 to 13 MB of garbage from the current cycle. Neither remedy was kept. Each row has two runs of seed 3 at 96 MiB.

| Attempt | Highest peaks, MiB |
|---|---|
| A heap goal 28 MiB below the runtime's limit | 108, 100 |
| A forced collection before a frame of over 1 MiB, if the heap has no space for four copies | 106, 94 |
| Both | 98, 96 |

Both together come close, but block the event loop for a collection, and still do not bound anything.

## What remains

A peak now has about ten items, each in another stage with its own budget: a client's frame, two peers' frames, the write that waits for tables, its resolved form, entries of the owner and of followers,
a loaded interval, the gateway's frame and its link's copy, a reply that it receives, and replies to polls. The last reached 19 MB. They are limited only at the end of an iteration, and by their unwritten bytes, not their buffers' capacity.

**Not tried.** One budget for the largest items of all kinds, charged for all their later copies. It would let a slow upload delay replication, which the separate budgets prevent.
A gateway's request also needs the budgets of two nodes at once, so it could deadlock.

**Tests.** `TestLargestWriteIsCopiedOnceByEachStep`, the others of its file, and `TestBatchThatAwaitsItsReplyHoldsOnlyItsFrame` guard the removed copies.
`TestLongLargestRequestsFitSmallestNodes` is expected to fail in most runs. An excess of over 64 MiB, or any on a node of over 256 MiB, is an ordinary failure.
