# A brief step of the clocks kept commit times in the future

**Found by** an independent model tester. All nodes' clocks were a day ahead for 3 s, with one write. The bucket's clock stayed right.

**Symptom.** Every later write of that shard had the next day's commit time. A rollback to a moment between ten good posts and a bad one deleted all eleven, and exited with 0.

**Cause.** Commit times never fall, and the bucket's clock capped expiry but not them.

**Fix.** The clock of commit times refuses a forward step that the bucket's clock does not confirm, and goes on by the monotonic clock.

| Option | Why not |
|---|---|
| Cap commit times at 15 s ahead of the bucket, as for expiry | The first guess. A slow clock of the bucket would then make all commit times early, and consumers with `since` would skip writes |
| Compare each tick only with the one before | With a slow bucket, the return from a late heartbeat would count as a step, so commit times would fall further behind each time |
| Refuse past reads while the shard's time is ahead | The wrong answer returns once the real time has caught up |

It also refuses [a step back](step-back-shortens-lifetimes.md).

**Open.** A process that starts while most clocks are fast has no earlier time to compare with, and cannot tell that from a slow clock of the bucket. Its shards keep the wrong time until the real one catches up.

**Tests.** `TestCommitTimesIgnoreStepThatBucketDoesNotConfirm` and `TestCommitTimesIgnoreSlowClockOfBucket`. `TestCommitTimesIgnoreFastClocksAtStart` is expected to fail.
Two older scenarios need commit times that are ahead, so their step now moves the bucket's clock too.
