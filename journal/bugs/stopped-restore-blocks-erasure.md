# A stopped, superseded restore blocked erasures

Case `stopped-restore-blocks-erasure`, found by an independent model tester of the erasure fixes.

**Symptom.** A restore was paused, and another took over and succeeded. The first resumed, stored segments, and was interrupted. In the restored cluster no erasure was confirmed, deleted values
stayed, and status reported `data_corrupt`. Before [erasure checks listed all streams](omitted-stream-keeps-erased-bytes.md), they were confirmed although the values stayed.

**Cause.** Only the superseded run deleted its stream. The cluster took it for one that a rolled-back map omits, and waited for a loss report.

**Fix.** A sweep deletes a stream that a restore wrote, unless its founder is the cluster's. It has only copies from a backup. After the listing, the stored map and the first intact manifest
must both have the cluster's ID, so that a node with a stale or foreign map cannot delete the real founder's stream.

**Rejected.** A cleanup after SIGINT would not cover a killed run or a late PUT.

**Cost.** One GET in each sweep for each stream with segments that is not in the map. Until the first sweep, `verify` still names the stream.

**Test.** `TestSweepDeletesOnlyStreamOfSupersededRestore`.

The first version read only shard 0's manifest. An independent model tester of the fix damaged that one (`superseded-stream-needs-manifest-0`), so the first intact one now counts.
