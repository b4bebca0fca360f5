# A late table outlives an erasure

Case `late-table-outlives-erasure`, reproduced by an independent model tester from a fault that this journal had recorded.

**Symptom.** A crashed owner's table PUT arrived after `--wait-erased`. The table kept the value for over three erasure delays, while status was ok.

**Cause.** No event follows such a PUT, and tables were otherwise listed every 6 hours.

**Fix.** Until 20 minutes after an erasure or a takeover, the owner lists the shard's tables twice in each erasure delay. AWS refuses a request that arrives over 15
minutes after it was signed. For other stores, the interval then doubles from 20 minutes to 6 hours, so a table stays about as long as it was late.

**Cost.** By calculation, two or three LISTs for each erasure or takeover of a shard at the default delay, and at most four an hour. The doubling adds four in the next 6 hours.

**Failed attempt.** The first version also listed on idle nodes. The model test and the simulator rejected it, since an idle cluster must stop using the bucket. An idle
node then listed only when the 20 minutes ended, which missed any shorter delay. It now lists at most every 5 minutes, and at their end.

**Open.** As for [segments](erased-bytes-return.md), nothing can recall a PUT, so it can arrive after the confirmation. On an idle node it can stay for 5 minutes, even with a shorter delay.
One that is over 20 minutes late can outlive the delay. A PUT without a deadline can be found within the erasure delay only by listing for ever: by calculation
4.6 LISTs a second for 4,096 shards, also on an idle cluster, which is what the failed attempt did.

**Tests.** `TestLateTableIsCollectedWithinErasureDelay`, `TestIdleNodeCollectsLateTableWithinErasureDelay`, `TestTableAfterLatePutWindowIsCollectedWithinItsPutDelay`.
`TestTableAfterLatePutWindowIsCollectedWithinErasureDelay` is expected to fail. Its PUT is an hour late, since a listing now happens to follow one of 40 minutes.

**Closed** by [PUTs that expire](../decisions/expiring-puts.md), which replace the timers and reads above.
