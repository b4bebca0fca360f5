# A move waited for a fill that only followed new tables

Found by the simulator: seed 10442012 at commit 88d23a6e.

**Symptom.** A misplaced shard moved 42 s after its next owner had started, so the cluster was not ready within 60 s.

**Cause.** A move waits until the next owner's [backlog](../decisions/disk-cache.md) has reached no new minimum for 10 s. The fill had caught up after 13 s, but constant checkpoints
and merges kept the backlog between 0.3 and 60 KB. Each trough that happened to be deeper restarted the timeout.

**Fix.** Once new tables have added as much to the backlog as its minimum, a lower one no longer counts as progress. With the fix applied to that commit, the seed passes.

**Cost.** A move can go ahead while the next owner lacks about one burst of new tables, which it then reads from the bucket.

**Test.** `TestWarmingCountsNewMinimumOnlyAboveBacklogGrowth`.
