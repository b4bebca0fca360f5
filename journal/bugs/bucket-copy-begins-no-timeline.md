# A copy of the bucket is put back beside paused nodes, and begins no timeline

**Found by** an independent model review of [timelines](../decisions/timelines.md).

**Symptom.** Three of five nodes pause, the others write and end, and a copy from the time of the pause is put back. The three took that for a failover and issued the discarded epochs again.
A cursor of the discarded history continued without an error.

**Cause.** A start counted as cold only if under half of the participants ran. The alternative on record, a timeline for each controller, would have lengthened every cluster's revisions.

**Fix.** A minority can serve only while the majority has a [gap of 3 s](lost-map-versions-go-unnoticed.md). For 30 s after such a gap, a controller begins a timeline with its first new epoch if any participant does not run.

**Wrong step.** The first test passed without the fix: an update within 0.1 s of the resume has no round trips yet, and counts all peers as ended. It now delays the GETs.

**Cost.** A failure just after a pause or an outage of the bucket can begin a needless timeline, which lengthens revisions from 24 digits to 40.

**What remains.**

| Case | Why |
|---|---|
| A controller was paused with its PUT of the map in flight | No request can have a condition on another key, and the copy equals the bucket that the PUT was meant for |
| Exactly half of the nodes, with the whole discarded history and the copy's return in under 3 s | Half needs no wait before an update, and such a gap is as short as a slow poll |
| A copy from before any node had joined | It equals an empty bucket. Only a timeline for each new cluster would help. Clients of cluster version 4 cannot parse those revisions, and the first history of existing clusters has none |

**Attempt at the last case.** The first controller of a new cluster of version 6 began a timeline at epoch 1. The copy's revisions then differed, and among the tests of revisions, cursors and copies only two failed, which count a new cluster's timelines.
It was not kept. Such a copy and an empty bucket are the same input, so the rule must apply to every new cluster: all would have revisions of 40 digits and longer cursors from their first write.
It also would not help a cluster that exists already.

**A second attempt** accepted that cost, and found no released program that breaks. The TypeScript tests of `82685606`, a record checker with its Go client, and the end-to-end tests pass against such a cluster.
`BenchmarkWritePath` is unchanged within its noise, and formatting a revision takes about 130 ns instead of 95. Four checks must omit the initial timeline, and a cold start must still skip 4,096 epochs after it.
It was not kept either, because two simulator tests then fail, and their causes were not fixed:

| Test | Failure |
|---|---|
| `TestManyClientsRecoverFromPausedNode` | A p99 of 86 ms against 6 ms: calls are still slow about a second into the measured period. Six other seeds pass with and without the timeline |
| `TestSlowClocksAndRollbackReviveNoExpiredRecord`, seed 3 | The refused write ends with `outcome_unknown`, not `unavailable` |

**Tests.** `TestStartOnCopyBesidePausedMajorityIsAnotherHistory`. `TestStartOnCopyFromBeforeFirstJoinIsAnotherHistory` is expected to fail.
