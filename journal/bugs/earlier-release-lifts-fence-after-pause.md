# A node of an earlier release lifted the fence of a paused owner

An independent model tester of the [fence](fence-escapes.md) gave the lead. It was reproduced only in the simulator, with that release's heartbeats.

**Symptom.** During an upgrade, an owner and an older follower were paused and declared dead. They resumed behind a partition, and served stale reads until a GET of the map had returned.

**Cause.** Such a peer's heartbeat counted as a read of the map, so the owner did not try the bucket first.

**Fix.** It counts as a majority's heartbeats. A group with such a node that cannot read the map remains [unfenced](paused-replicas-declared-dead.md).

**Cost.** After a pause of 4 s, an owner with only older peers refuses requests for one GET.

**Test.** `TestFalselyDeclaredGroupWithEarlierReleaseReadsMapFirstAfterPause`.
