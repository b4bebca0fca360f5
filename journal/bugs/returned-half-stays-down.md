# Replicas that returned stayed down behind a dead controller

Case `returned-half-stays-down`, found by an independent model tester of the core.

**Symptom.** Among six nodes, the three replicas of a shard paused and were marked down. The other three died, and the replicas resumed. Their shard had no owner until an operator declared a node dead.

**Cause.** A process that is down needed a majority to take the map, so that two sides of a partition do not take it in turn. It never checked that the other side still ran.

**Fix.** It now [challenges](unreachable-new-nodes-evict-cluster.md) the controller through the bucket, as a new process does. A running controller answers, and keeps the map.

| Condition | Reason |
|---|---|
| It has two voters, and its supporters alone may recover some shard | That shard cannot commit without them. Otherwise a takeover would gain nothing |
| That has held for 15 s | A challenge takes a version of the map, and would delay the other side's failover |
| The controller is silent for 7 s, not 4 | Members that are up replace it first, even as a minority |
| The cluster version is 4 | A controller of an earlier release does not answer |

**Cost.** The shard resumes about 24 s after its replicas. While a shard waits that long for cut-off replicas, they keep challenging the running controller.

**Tests.** `TestScenarioReturnedReplicasReplaceDeadController`. `TestScenarioCutOffReplicasLeaveMapToRunningController` checks that the sides do not contend.

[The one election](../decisions/one-election.md) has since replaced these conditions.
