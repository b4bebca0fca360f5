# With a slow clock, a cursor for now skipped later writes

Case `slow-clock-cursor-skips-writes`, found by an independent model tester of the core.

**Symptom.** One clock of three was 30 s slow, one node was stopped, and a cursor was opened while the third restarted. It got 7 of 16 later writes, and no error. The same happened when all clocks were set back after the opening.

**Cause.** A shard that was stalled at the opening started at a time, and later commit times could be below it. A restarted node with one peer took the slower of their clocks.

**Fix.** Such a shard starts at a log index. Both clients ask every node for the highest durable point that it knows, which no later write can precede. Followers know it from the log.
From cluster version 4, an owner also tells its other peers once a second, so the shard's replicas may all be silent. The cursor's format is unchanged, and every release reads it.

**Cost.** While no reachable node knows a point, the opening waits, and gives `unavailable` at its timeout. That happens during a restart of all nodes.
An owner with writes sends each peer 14 bytes a second for each of its shards. A cursor can return the last writes before a stall, however long ago that began.

**First attempt.** The bucket's time decides between two clocks, and a node that has seen the time set back starts such a shard before the step. A process that starts after the step knows nothing of it, and [later cursors started too early](clock-step-expires-new-cursor.md).

**Still open.** That rule remains for the cursors that an earlier release's client or HTTP server opens, and [before finalization](stale-lower-bound-expires-cursor.md) if no replica of this release answers.
They hold only a time, and so keep both faults. `TestCursorAtTimeOutlastsRestartWithClocksSetBack` is expected to fail.

**Rejected.**

- The shard's epoch in the cursor. A paused owner resumes in the same epoch, so a time would still have to separate its earlier writes from its later ones.
- Commit times above every time that the owner has seen. After a start with fast clocks, even idle shards would have commit times in the future, which exports and rollbacks would misjudge.
- The checkpoint in the bucket, instead of waiting. It is a lower bound too, but as old as the checkpoint age.

**Tests.** `TestStalledCursorOutlastsRestartWithClocksSetBack` and its neighbors in the simulator, `TestLowerBoundSkipsOnlyLossesBeforeIt`, `TestCursorForNowStartsStalledShardAtHighestLowerBound`, and its TypeScript counterpart.

**Closed with [timelines](../decisions/timelines.md).** The node refuses a cursor for now that has only a time, and no longer tracks steps of the clock. See `TestCursorAtTimeExpiresAfterRestartWithClocksSetBack`.
