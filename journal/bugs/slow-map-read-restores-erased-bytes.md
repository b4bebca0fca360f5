# A resumed replica without the map stores an erased value

Case `slow-map-read-restores-erased-bytes`, found by an independent model tester of the operator's tools.

**Symptom.** A follower was paused across an erasure. It resumed while it heard no peer and GETs took over 2.5 s, and stored the erased value in a new segment.

**Cause.** The [bound on an overdue flush's wait for the map](hung-gets-delay-overdue-flush.md).

**Why it stays.** Without a map or a peer, the process cannot tell this entry from an acknowledged write of which it has the last copy. Waiting without bound was
the earlier bug, and risks that write. A sweep deletes the segment within the checkpoint age, and a new query about the erasure finds it.

Both cases give the process the same inputs, so no rule inside it is right in both. A fix would have to make the bucket refuse the PUT:

| Option | Objection |
|---|---|
| Tried: the controller seals the stream of a silent process that no shard refers to | The simulator's check of P1 failed. The process can have returned since the controller's map, and a seal ends it with its new writes unflushed |
| Declare such a process dead first | Every long pause or partition would end the process. A seal also takes only one of the 16 slots that it can write at once |
| Store fillers in those slots | A process that returns [counts them as flushes](erased-bytes-return.md) of new entries. It would take a new step in joining |
| Tried: the controller creates a marker once no shard needs the process. A create-only PUT to that key then fails, and the process waits for the map | It passes this bug's test, but is unsafe. A retried or hedged PUT fails on its own first attempt, and only a GET tells that from the marker. With one lost reply, `TestScenarioOverdueWriteIsFlushedWhileGetsHang` failed in 4 of 4 seeds |
| Tried: the inverse. The controller deletes the process's token, so that only a successful PUT delays the flush | It keeps that flush, and passes this bug's test. But a failed condition stays ambiguous: with one lost reply, the value returned in 4 of 4 seeds |

Neither object helps while any one shard needs the process. A token would also need a new key whenever the process returns, since a late DELETE would otherwise delay the flush of new writes. Neither was kept.

That review found [two other ways](buffered-entry-restores-erased-bytes.md) for the bytes to return, which needed no slow GET and are fixed.

**Test.** `TestScenarioResumedReplicaWithoutMapStoresNoErasedValue`, expected to fail.

**Closed** by [PUTs that expire](../decisions/expiring-puts.md), which replace the timers and reads above.
