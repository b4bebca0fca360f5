# A long erasure makes a small node refuse writes

An independent model tester of the core saw the refusals, and a developer reproduced them on real processes. **It is open.**

**Symptom.** 48 accounts wrote about 3 MB/s, in values of up to 40 KB, to four nodes of 96 MiB, and some were deleted. Bucket requests took 50 to 500 ms, and there was no fault.
After 7 minutes single writes got `buffer_full` for 16 s. Once the erasures were due, 42 accounts were refused for a whole minute. Shards were still stalled 43 s after the load had been told to stop.

**Cause.** Such a node has 2.3 MiB for memtables, so a busy shard adds a run every second. Its merges and erasures share 0.8 MiB, which was in use in all 389 samples of stalled shards.
No timer paces them. At 96 runs a shard's checkpoints [wait for a merge](hot-shard-merges-stop-writes.md), and erasures prolong that wait in two ways:

- No merge of a shard starts while its erasure is due or running, and that rewrites up to one table for each retained checkpoint.
- An erasure's steps pass those of other shards' merges. One merge so had not ended after 160 s, and its node's memtables were full for 100 s of those.

With `--erasure-delay 60s`, the refusals began after 2 minutes, and the stalls ended within 30 s of the load although a node was killed then.

| Option, none of which was built | Risk |
|---|---|
| Checkpoints go on during an erasure | Only the backlog bounds the runs, and the wait for their merges is longer afterwards |
| A stalled shard's merges precede erasures | Erasures [miss their deadline](history-merges-starve-erasure.md) under a lasting overload |
| Runs that are newer than an erasure's input are merged beside it | The likely fix, but the commit of an erasure assumes that it runs alone |

**Test.** `TestSlowErasureStallsNoCheckpoint` is expected to fail. It shows the first of the two ways, and passes without the deletion.
