# Rolling kills restart a recovery until P5 is missed

Found by the simulator, once a model that had not written its checks stopped restarting P5's clock at each owner's death. **It is open.**

**Symptom.** Six nodes were killed and restarted one at a time, 2.4 s apart, on a bucket of up to 500 ms. A shard stayed in recovery for over 15 s.
With the phase forced, that was 1 of 1,500 biased seeds and none of 4,200 ordinary ones. No real process has shown it.

**Cause.** The followers had evicted the log, so a recovery read the streams, which took about 3 s. Each new epoch starts it again from the first listing,
even under the same owner. One owner ran for 6.4 s and began three times, because its followers were replaced.

**A failed attempt** kept the sealed streams, the manifest and the reads in flight across the epochs of one owner, and asked only for new answers. The test then passed in 2 of 12 seeds.
In a traced one that failed, the recovery had its log after 7 s, and then met a second cause: it needs a loss report for its current epoch, and each kill began the next epoch
before or with that report. A fix must also accept the report of an earlier epoch that never started. Neither change is in the product.

**Test.** `TestRecoveryOutlastsRollingKillsOfFollowers` is expected to fail. It kills a follower every second, since 2 s showed the bug in only 3 of 12 seeds.
With a fix, remove the exception in `killEachNode`.
