# The drain of a node that is down skipped the minimum of three nodes

Bug `drain-of-down-node-skips-minimum`, suspected by a developer from reading the code, and reproduced in a unit test only.

**Symptom.** With one of three nodes down, its drain was accepted. A process stays drained when it becomes reachable again, which would leave two replicas.

**Cause.** `CheckDrain` examined only members that were up.

**Fix.** It examines those that are down too. A dead member can still be drained, because its process cannot return.

**Cost.** While fewer than three other nodes are available, a node that is down can be drained only after its replacement has joined.

**Test.** `TestDrainOfDownMemberLeavesThreeNodes` in `internal/control/membership`.
