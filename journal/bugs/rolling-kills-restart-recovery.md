# Rolling kills restart a recovery until P5 is missed

Found by the simulator, once a model that had not written its checks stopped restarting P5's clock at each owner's death.

**Symptom.** Six nodes were killed and restarted one at a time, 2.4 s apart, on a bucket of up to 500 ms. A shard stayed in recovery for over 15 s.
With the phase forced, that was 1 of 1,500 biased seeds and none of 4,200 ordinary ones. No real process has shown it.

**Cause.** The followers had evicted the log, so a recovery read the streams, which took about 3 s. Each new epoch started it again from the first listing,
even under the same owner. One owner ran for 6.4 s and began three times, because its followers were replaced.

**A failed attempt** kept the sealed streams, the manifest and the reads in flight across the epochs of one owner, and asked only for new answers. The test then passed in 2 of 12 seeds.
In a traced one that failed, the recovery had its log after 7 s, and then met a second cause: it needs a loss report for its current epoch, and each kill began the next epoch
before or with that report.

**Fix.** A recovery remembers its first epoch, E. While every configuration from E on has the same owner, a new epoch changes only the header of its frames. The answers, seals, manifest,
chosen end and loaded entries all stay, and only configurations before E are consulted. A loss report of any epoch from E on counts, if it names the chosen end.
The death of a peer that was to supply an entry restarts the attempt only if that entry is not durable.

**Safety.**

1. Only an epoch's owner appends entries in it, and only once it is active and recovered. This process has completed no recovery since E. So its epochs from E on have no entry, and have confirmed no read.
2. The process may skip maps, but no active epoch of another owner can hide in them. The controller drops only inactive configurations and superseded ones, and keeps the one that supersedes them.
   That one has started, so by 1 it has another owner. The recovery then makes the current epoch its E, and discards all answers, as before.
3. An answer is final for the epochs that its sender has left, and a seal is final. So an end that covered every commit before E still does. The result equals that of an owner which
   adopted the later maps late, started in E, and continued by rule 9 of package `quorum`.
4. Activation of the current epoch is still required. A report of an epoch from E on was requested by this recovery. Every write that it can lose is from before E, so a report with the same
   end covers the same writes as a new one would. No entry lies between the two epochs, so a change consumer gets it at the same position. Another end, or another owner in between, needs a new report.
5. A durable entry is in its owner's stream or in a checkpoint, whoever dies. If kept answers or listings turn out to lack an entry, the attempt starts again. It never takes a lower end.

No frame or object changes, and no node depends on another's behaviour, so there is no version gate.

**Cost.** None known.

**Tests.** `TestRecoveryOutlastsRollingKillsOfFollowers` kills a follower every second. It failed with each of its 4 seeds, and now passes with 100.
`TestRecoveryKeepsAnswersAcrossItsOwnEpochs`, `TestRecoveryKeepsEntriesButNotAnswersAcrossEpochOfAnotherOwner` and `TestLossReportOfUnstartedEpochCountsOnlyForSameEndAndOwner` test the rules.
The second of those and `TestStreamReadThatEndsDuringActivationCountsInNextEpoch` had required new answers in every epoch. They keep their assertions, with another owner's epoch in between.
`killEachNode` has lost its exception for slow buckets. With that phase forced, 1,500 biased seeds passed, of which 563 reached it.
