# A running process stayed down after its successor had died

Seed 1076031929 of the simulator found it, at `0177c01b`.

**Symptom.** After all faults had ended, two of three nodes ran, reported to the controller, and stayed down. So no shard had an owner, until someone restarted them.

**Cause.** Only a node's newest process is marked up, and the newest is the last that has joined. Several processes of each node had run at once, and the last to join had died.
The survivors did not exit either, because shards still named them.

**Fix.** A process may return once all later ones of its node are dead, unless one of them was drained. It then moves to the end of its node's members, so the rule that only the newest is up still holds.
The encoding of the map and of its deltas already allowed any order within a node.

| Rejected | Why |
|---|---|
| The controller marks it dead | It may hold the only copy of an unflushed write |
| It stops by itself | The node then needs a supervisor and a further restart, although it is healthy |

**Cost.** If the first process returns between the end of the second and the join of a third, the third is refused as a duplicate.

**Test.** `TestScenarioProcessReturnsAfterItsSuccessorHasDied`. With only this change the seed passes.
