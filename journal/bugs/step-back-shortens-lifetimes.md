# A brief step back of the clocks shortened lifetimes, and backdated commit times

**Found by** two independent model testers. Most nodes' clocks were 50 s or a day behind for 3 s, with one put. The bucket's clock stayed right.

**Symptom.** A record with `expires_in` was deleted early by the whole error, and after a step forward it outlived its lifetime. A plain put got the commit time of the shard's previous write, so a backfill overwrote it.

**Cause.** `expires_in` counted from the bare median, and the clock of commit times [refused only a step forward](clock-step-pins-commit-times.md).

**Fix.** That clock also refuses a step back to over a second behind the bucket's, which is a lower bound, and `expires_in` counts from it.
A process whose clocks have been over 15 s behind the bucket's since its start counts from the bucket's time.

| Option | Why not |
|---|---|
| Refuse `expires_in` while the clocks and the bucket's differ by 15 s | A store with a wrong clock would stop all sessions |
| Always count from the later of the two | A step of the bucket's clock would lengthen lifetimes, although the monotonic clock shows which has moved |

**Cost.** With a bucket whose clock is over 15 s fast from a node's start on, records expire late by that error.

**Open.** A process that starts while most clocks are slow cannot tell that from a fast clock of the bucket, and gives early commit times until the clocks are corrected. Taking the bucket's time would pin wrong ones if that is fast.

**Tests.** `TestExpiresInCountsFromRightTimeWhileClocksAreWrong` and `TestCommitTimesIgnoreStepBackThatBucketDoesNotConfirm`. `TestCommitTimesIgnoreSlowClocksAtStart` is expected to fail.
