# A damaged segment keeps other shards' erasures unconfirmed

Case `bounded-expiry-delays-erasure --segments`, found by an independent model tester of the erasure fixes. **It is fixed.**

**Symptom.** Some segments of a restore's stream were damaged. An account of an intact shard left the bucket within 30 s of its deletion, but the erasure query still said `false` after 174 s.

**Cause.** A damaged segment is retained for its repair, and counted as possibly holding every shard of its stream. That is true of a node's segment, but a restore's has one shard.

**Fix.** The map shows which member is a restore's: it has no address. Every release has written one fragment into each segment of such a stream, so the reference that retains the segment names its only shard.

**Wrong guess.** We had expected to need the last segment's extents in the bound, and so a new format.

**Test.** `TestDamagedSegmentOfRestoreDelaysNoOtherShardsErasure`.
