# Several requests of 5 MiB at once can exceed a small node's memory

**Found by** the [seeded test of valid requests at the limits](../measurements/requests-at-limits.md). **It is open.**

**Symptom.** Nodes of 96 MiB reached 120 MiB, and nodes of 128 MiB reached 154. One node of 256 MiB reached 264, in about 15 runs. About 31 MiB of each figure are pages of the executable, which the kernel can drop.

**Cause.** Each budget admits one largest item whatever its size, so that every valid request can succeed. In heap profiles at the peaks, no site had much over two such items. There were ten to fifteen of 4 to 6 MB each:

| Work | Copies at once |
|---|---|
| A write over HTTP | The body, the decoded operations, the frame, and the link's output |
| A write at its owner | The input, the copy that waits for tables, the lookup's names, the entry, the segment, and the frames to followers |
| A follower's entry | The input and the entry |
| A change from the history | The collected operations, the write, the entry and the reply. A consumer group adds the input, the decoded change and its JSON |

A node of 128 MiB has about 61 MB of heap, and its live heap reached 94 MB. The collector ran every 20 ms, so garbage is no cause.

**Tried.** A guard noted after each collection whether the live heap had reached the runtime's goal. While it had, the node began only one frame or HTTP body of over 256 KiB a second.

| Seed, limit in MiB | Highest peak without the guard | With it |
|---|---|---|
| 3, 128 | 154 | 147 |
| 3, 96 | 119 | 118 |
| 4, 96 | 111 | 95 |
| 7, 96 | 109 | 102 |
| 20, 128 | 120, 130 | 133 |

It was not kept. A request makes most of its copies after its admission, and those of peers and consumers were not guarded. Leaving out all HTTP requests and consumer groups gave 120 and 94 MiB for seeds 3 and 7.

**Not tried.** One budget for the largest items of all kinds, charged for all their later copies. It would let a slow upload delay replication, which the separate budgets prevent.

**Test.** `TestLongLargestRequestsFitSmallestNodes` is expected to fail in most runs. An excess of over 64 MiB, or any on a node of over 256 MiB, is an ordinary failure.
