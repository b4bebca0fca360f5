# idle-controller-without-bucket

**Found by** two independent model testers, of replication and of the operator's tools.

**Symptom.** The controller alone could not PUT, and had nothing to flush. Another node died, and its shards never failed over. If the
controller's requests hung instead, the failover took about 33 s.

**Cause.** Peers leave a controller that says it is stalled. Its timer of failing updates was reset by each successful GET of the map,
and started only once an update had used up its attempts.

**Fix.** The timer runs from the start of the first swap until the node has a newer map, whatever its GETs do. Each node also
[tracks its PUTs and GETs apart](bucket-fault-without-eviction.md), so the former controller is then evicted and gets no shards.

**Cost.** None. An idle controller sends no PUT, so it learns of the fault only with the failover, which then takes 6 s longer.

**Tests.** `TestScenarioIdleControllerWithBucketFaultDelaysNoFailover` and `TestScenarioControllerThatCannotStoreMapIsReplaced` in `internal/testing/sim`.
