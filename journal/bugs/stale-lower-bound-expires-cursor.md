# Before finalization, a new cursor was expired, or could not be opened

Case `stale-lower-bound-expires-cursor`, found by an independent model tester of [the lower bounds](slow-clock-cursor-skips-writes.md), which caused it.

**Symptom.** An upgrade was not finalized, and a shard's three replicas were paused while a cursor for now was opened. If the shard had moved, the cursor returned all writes since the move, or `cursor_expired`.
Otherwise the opening gave `unavailable` for all shards, where the earlier release succeeded.

**Cause.** Below cluster version 4, owners announce no durable points. A former replica kept its last one forever, and clients waited for one that only replicas could know.

**Fix.** Below version 4, a node drops the point when it stops being a replica, and answers `not_owner` like the earlier releases. Both clients then start the shard at a time, unless a replica gives a bound.
From version 4, the answer is `unavailable`, and they wait.

**Cost.** Until finalization, such a cursor has the earlier releases' faults when clocks are set back.

**Rejected.** Starting every stalled shard at a time until finalization. A follower's bound is current, and needs no clock.

**Tests.** `TestFormerReplicaGivesNoStaleLowerBound`, `TestMissingLowerBoundPermitsStartAtTimeOnlyBeforeVersion4`, `TestCursorForNowStartsStalledShardAtTimeBeforeFinalization`, and its TypeScript counterpart.
