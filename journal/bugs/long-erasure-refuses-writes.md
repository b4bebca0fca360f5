# A long erasure makes a small node refuse writes

An independent model tester of the core saw the refusals, and a developer reproduced them on real processes. **It is fixed, up to the rate that the node can merge.**

**Symptom.** 48 accounts wrote about 3 MB/s, in values of up to 40 KB, to four nodes of 96 MiB, and some were deleted. Bucket requests took 50 to 500 ms, and there was no fault.
After 7 minutes single writes got `buffer_full` for 16 s. Once the erasures were due, 42 accounts were refused for a whole minute. Shards were still stalled 43 s after the load had been told to stop.

**Cause.** Such a node has 2.3 MiB for memtables, so a busy shard adds a run every second. Its merges and erasures share 0.8 MiB, which was in use in all 389 samples of stalled shards.
No timer paces them. At 96 runs a shard's checkpoints [wait for a merge](hot-shard-merges-stop-writes.md), and erasures prolong that wait in two ways:

- No merge of a shard starts while its erasure is due or running, and that rewrites up to one table for each retained checkpoint.
- An erasure's steps pass those of other shards' merges. One merge so had not ended after 160 s, and its node's memtables were full for 100 s of those.

With `--erasure-delay 60s`, the refusals began after 2 minutes, and the stalls ended within 30 s of the load although a node was killed then.

**Fix.** Runs that are newer than an erasure's input are merged beside it, and only they count towards a stall. Its commit leaves their unfinished merges alone. Erasures have a limit of jobs of their own, and get
three quarters of the [window](../decisions/rewrite-window.md), or one while a shard has 32 runs to merge.

Four nodes of 96 MiB with 8 shards and `--erasure-delay 60s` took 45,000 writes of 48 accounts in five minutes, and about 60 deletions. These are the refused writes and the longest refusal, in one run each:

| | 2.1 MB/s | 3 MB/s |
|---|---|---|
| `b8152a39` | 10,899; 86 s | 19,282; 113 s |
| Merges beside erasures, with a quarter of the window | 4,414; 75 s | 9,815; 63 s |
| **With three quarters before a stall** | none | 2,711; 20 s |
| Without deletions | not run | 241; 1 s |

**Wrong guess.** The second row passed the test, whose checkpoints were tiny. But such a node needs nearly all of its window for merges.

**Cost.** While merges are behind, erasures get a quarter of the rate, and can be [late](history-merges-starve-erasure.md). These runs did not measure by how much. At 3 MB/s the merges alone exceed the nodes' capacity, so whatever an erasure takes is refused.

**Tests.** `TestSlowErasureStallsNoCheckpoint`, `TestErasureStarvesNoMergeOfOtherShard`, `TestErasureKeepsMergeOfRecreatedAccount`.
