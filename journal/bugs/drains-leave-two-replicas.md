# drains-leave-two-replicas

**Found by** an independent model tester of the operator's tools.

**Symptom.** Two quick drains of four nodes were both accepted, and every shard ended with two replicas.

**Cause.** Only the node that took the request counted the remaining nodes, in a map that did not have the first drain yet.

**Fix.** The controller repeats the check on the very map that it changes. The node that holds the request repeats it on each map, and
[replies with the outcome](drain-silently-dropped.md).

**Cost.** None.

**Test.** `TestScenarioConcurrentDrainsLeaveThreeNodes` in `internal/testing/sim`.
