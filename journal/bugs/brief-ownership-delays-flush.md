# A brief ownership restarts the flush timer

Found by the simulator, once it [drew epochs that the controller would not choose](../decisions/seeds-catch-mutations.md).

**Symptom.** A follower took a shard over, and lost it again within 100 ms. It then held an acknowledged write for over 5 s without a flush, although it ran and the bucket worked.

**Cause.** A takeover reloads the log, which gives each entry a new arrival time. The owner flushes within 100 ms, so that did not matter to it. As a follower again, it waited 3 s from the new time.

**Fix.** A process that is no owner flushes reloaded entries at once. Keeping their arrival times would have made a new owner refuse writes as too old until its first flush.

**Test.** `TestScenarioBriefOwnershipKeepsFlushDeadline`.
