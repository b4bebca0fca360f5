# With half of the nodes down, slow GETs stopped the others

Case `half-down-slow-gets`, found by an independent model tester of the [fence for false declarations](paused-replicas-declared-dead.md), which caused it. **Fixed for GETs under 3 s.**

**Symptom.** Two of four nodes were dead. With GETs of 2.5 s, the others refused 35% of the requests, and with 4.2 s all.

**Cause.** Without a majority, only a read of the map confirms it, for 4 s from the read's start. Reads followed each other, so the age reached twice their latency.

**Fix.** While its confirmation is late, an owner starts a read every second, with up to four in flight.

**Open.** A reply that takes longer than a declaration's delay cannot show that none has applied. A longer delay would move that limit, and slow every declaration. P2 comes first.

**Tests.** `TestHalfOfNodesServeWithSlowGets`. `TestHalfOfNodesServeWithGetsBeyondIsolationTimeout` is expected to fail.

**Closed** by [one lease](../decisions/one-lease.md). Members that are down no longer count in the quorum, so the others have a majority, and that test passes.
