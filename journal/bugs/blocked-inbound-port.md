# blocked-inbound-port

**Found by** an independent model tester of replication and recovery. Another, who followed up leads, found `small-cases wrong-advertise`.

**Symptom.** Nobody could dial one node, because of a stateful firewall or a wrong `--advertise`. Its own dials worked. It kept its shards,
which failed for every client, and status was ready.

**Cause.** A link uses a connection of either direction, so no peer suspected the node. Nothing tested the address that clients use.

**Fix.** The controller dials each member's address every 2 to 4 s, and its two standbys dial its own. The handshake must name the right
process. Two failures in a row, while the member is heard, count as a broken link. The member is evicted after 4 s, and stays down until a
probe succeeds. This is ignored if half of the members fail, as when the name service does, and for a member that acknowledges 1,000 writes a second.

Counting only a link's own failed dials was dropped on paper: a firewall silences an idle connection without closing it, so nobody dials.
Making a failed probe a suspicion would have let an outage of the name service stop every shard.

**Cost.** One handshake for each member every 3 s, on the controller. The standbys' results need cluster version 4.

**Test.** `TestScenarioUndialableNodeIsDownUntilItCanBeDialed` in `internal/testing/sim`.
