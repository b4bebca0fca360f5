# ready-while-node-lacks-bucket

**Found by** an independent model tester of operations.

**Symptom.** One node of an idle cluster of three lost the bucket. `/readyz` stayed 200 for 30 s. After one kill, that node took over shards that it
could not flush, and their writes got `buffer_full`.

**Cause.** Only the controller probed the bucket for status. An idle node sends no request, so it had no failure to report.

**Fix.** While someone asks for status, the controller's heartbeats ask every node to probe, and each report says whether its sender lacks a
confirmation. `ready` needs one from every node that is up. The first request after a pause waits for them, for at most 650 ms as before. Both
additions need cluster version 4, so the bug remains until an upgrade is finalized. Probing all the time needs no new field, but an unobserved idle
cluster would pay for it.

**Cost.** A monitored idle cluster sends one PUT and one GET every 2 s from each node, and not only from the controller. Flushes replace the PUTs.

**Test.** `TestScenarioIdleNodeWithoutBucketIsNotReady`.
