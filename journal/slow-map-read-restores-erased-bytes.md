# A resumed replica without the map stores an erased value

**Open.** Case `slow-map-read-restores-erased-bytes`, found by an independent model tester of the operator's tools.

**Symptom.** A follower was paused across an erasure. It resumed while it heard no peer and GETs took over 2.5 s, and stored the erased value in a new segment.

**Cause.** The [bound on an overdue flush's wait for the map](hung-gets-delay-overdue-flush.md).

**Why it stays.** Without a map or a peer, the process cannot tell this entry from an acknowledged write of which it has the last copy. Waiting without bound was
the earlier bug, and risks that write. A sweep deletes the segment within the checkpoint age, and a new query about the erasure finds it.

**Test.** `TestScenarioResumedReplicaWithoutMapStoresNoErasedValue`, expected to fail.
