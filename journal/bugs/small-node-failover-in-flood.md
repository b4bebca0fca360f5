# A small node's takeover waited for memory and for repeated listings

An independent model tester found `small-node-failover-in-flood`. With four nodes of 256 MiB, a flood and PUTs of 2 s, one kill took 16 to 18 s.

**Cause.** The flood evicts the followers' logs, so the successors read the bucket. A trace showed three steps in sequence. A pass over the stream took
3.3 s to measure the logs, while new writes kept the memory full. The recoveries then waited 2 to 6.5 s for checkpoints. Each further pass began
with another LIST, which is as slow as a PUT.

**Fix.** From the start of the first pass, writes leave room for a log of the mean size for each recovery. Later passes reuse the listing. That is safe
because the answers have already fixed the log's end, and the stream only supplies entries by position. If one is missing, the recovery starts again.

**Result.** The longest outages were 13.7, 14.5, 12.5 and 16.5 s before, and 10.6, 10.3 and 12.1 s after. These runs did not alternate. A takeover
still waits for checkpoints, so the margin is a few seconds.

**Cost.** A full successor refuses the writes of its other shards about 3 s earlier.

**More margin.** Beside other fault tests on the same processors, one of 13 trials still took 16.6 s. A successor inherited about 35 MB, and its followers' unflushed entries left so little room
that the last recoveries waited for the checkpoints of the first. Each cluster below had four processors of a busy machine, and the builds partly ran in parallel.

| Build | Trials | Longest outage, s | Peak memory, MiB |
|---|---|---|---|
| Before | 9 | 11.3 to 17.3, with a median of 12.9 | 223 |
| Recoveries borrow what they lack from the block cache | 36 | 8.3 to 12.9, with a median of about 10.3, and once **16.4** | 223 |
| **Also, writes leave room from the suspicion of an owner on** | 19 | 7.4 to 11.1, with a median of 9.3 | 223 |

We have no trace of the trial of 16.4 s, which preceded the last of those changes.

**One round less.** The successor listed the stream only once the map had named it. A follower that lacks part of a log now lists its owner's stream as soon as it suspects that owner, so the LIST overlaps the update of the map.
The entries that it needs from there were durable before. If one is missing, the recovery starts again. Each such suspicion costs a LIST and a GET, also a false one.

| Four processors of a machine with a load average of about 75 | Longest outage of each trial, s | The takeover alone, s |
|---|---|---|
| Before | 10.3, 9.0, 9.6; and between the next row's two series 8.5, 8.6, 7.5 | 3.9 to 6.4 |
| **After** | 7.4, 6.6, 7.5; 7.3, 5.8, 7.6 | 2.3 to 3.4, and once 5.2 |

What remains in sequence is one update of the map and the GETs. [Slow GETs](full-node-slow-gets.md) can still exceed 15 s.

**Not built.** A permanent reserve for takeovers would let one node's flood stop the writes of its followers' own shards.

**Tests.** `TestFollowerWithGapListsStreamDuringUpdateOfMap`, `TestRecoveryBorrowsBlockCacheUntilItsLogFitsWithout`, `TestWritesLeaveMemoryForLogOfSuspectedOwner`, `TestQueuedRecoveryListsItsStreamAgainOnlyIfEntriesAreMissing` and `TestWritesLeaveMemoryForLogThatIsNotMeasuredYet`.
