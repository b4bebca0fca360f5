# duplicate-id-ends-running-node

**Found by** an independent model tester of the operator's tools.

**Symptom.** A second process with a running node's ID reached the bucket, but no member. The healthy first one stayed down, and later
exited as dead.

**Cause.** The second process took the map alone, marked the first down, and admitted itself as the node's newest process. Only the newest
is ever marked up again.

**Fix.** It has no vote while the first is up, and [cannot take the map](unreachable-new-nodes-evict-cluster.md) from a controller that runs.
It stays out and logs a warning, and exits if it ever reaches the first.

**Cost.** None beyond that fix's.

**Test.** `TestScenarioUnreachableJoinersMarkNoMemberDown/duplicate_ID` in `internal/testing/sim`.
