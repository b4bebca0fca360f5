# A damaged segment keeps other shards' erasures unconfirmed

Case `bounded-expiry-delays-erasure --segments`, found by an independent model tester of the erasure fixes. **It is open.**

**Symptom.** Some segments of a restore's stream were damaged. An account of an intact shard left the bucket within 30 s of its deletion, but the erasure query still said `false` after 174 s.

**Cause.** A damaged segment is retained for its repair, and counts as possibly holding every shard of its stream. That is true of a node's segment, but a restore's has one shard.

**Not tried.** The last segment of a restore lists each shard's segments, and the bound could keep that. It changes what an erasure accepts as proof, and the present answer errs on the safe side.

**Test.** `TestDamagedSegmentOfRestoreDelaysNoOtherShardsErasure` is expected to fail.
