# A resumed replica stores an erased value

Case `erased-bytes-return`, reproduced by an independent model tester from [the confirmation of erasures](../decisions/erasure-confirmation.md).

**Symptom.** A replica was paused just after a write. The account was deleted, and `--wait-erased` succeeded. The replica resumed and stored the value in a new segment. If it then
crashed, the value stayed for up to 10 minutes, whatever `--erasure-delay` was.

**Cause.** A replica flushes overdue entries without asking anyone, and so did that before it had seen the map which supersedes them.

**Fix.** Entries that are beyond the flush deadline and in no segment prove a stall. Their flush now follows one read of the map, which drops the superseded ones. If that read fails they are flushed
anyway, because P1 comes first. While a member is absent, the controller also sweeps the streams once for each checkpoint age, which is at most a third of the erasure delay.

A lead from reading said that the late segment of a process that has left the map is never swept. The sweep lists all streams, so it is, but two bounds were loose. Without an absent member it ran every 10 minutes, whatever the
erasure delay; it now follows the checkpoint age, down to a minute. And a new process waited a whole interval for its first sweep, so restarts under 10 minutes apart prevented all. It now waits at most a minute.

A query [lists all streams too](omitted-stream-keeps-erased-bytes.md).

**Cost.** One GET before a flush that is already late. One sweep after a controller's start, and up to one a minute with a short checkpoint age.

**Open.** A PUT that began before the pause, partition or crash can still be applied after the confirmation. S3 has no way to recall a request, and a create-only PUT to a free key always succeeds.
Filling the key in advance is unsafe for a process that may be alive, since it would count the filler as its flush of entries that nobody has seen. Confirming only when no member is down would
block every erasure after one unrepaired crash, and still miss a dead process's PUT. So the sweep is the bound.

**Tests.** `TestScenarioResumedReplicaStoresNoErasedValue`, `TestScenarioLateSegmentOfRemovedProcessIsSwept`, `TestScenarioRestartsPostponeNoSweep`.
`TestScenarioLateSegmentOfSilentProcessIsSweptWithinCheckpointAge` checks the bound, and has the expected failure for the open part.

**Closed** by [PUTs that expire](../decisions/expiring-puts.md), which replace the timers and reads above.
