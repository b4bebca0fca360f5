# An owner accepts writes beside a dead follower

Found by the simulator's check of P3's refusals, in [its first 400 seeds](../decisions/seeds-catch-mutations.md).

**Symptom.** In a cluster of three, one follower was down and the other was declared dead. The owner accepted a write, which ended as `outcome_unknown` after 3 s. P3 promises `unavailable`.

**Cause.** A process stops watching a dead peer, and only a watched peer can be suspected. So the dead follower counted as reachable. With more nodes a new epoch removes it at once.

**Fix.** A recipient is reachable only if the map does not show it as dead. That is one look-up in a hash table for each request.

**Test.** `TestScenarioOwnerWithDeadFollowersRefusesWrites`.
