# The expiry of a restore's stream delayed erasures

Case `restore-expiry-delays-erasure`, found by an independent model tester of the storage fixes. It was a regression of [the fix that lets that stream expire](restored-segments-never-expire.md).

**Symptom.** An old backup of 4,096 shards was restored, with bucket requests of 50 to 500 ms and `--erasure-delay 1m`. A deleted account stayed in the restore's segment for 200 s, against 46 s before.

**Cause.** All segments had expired at the start. One pass read a manifest for each shard and copied its log, and stored the bound only at its end. Checkpoints covered the shards
long before, but no trim with a newer map starts during a pass.

**Fix.** A pass over a restore's stream takes only as many segments as it can copy in one margin of the expiry: at least 20. The account left after 37 s.

**Rejected.** The same limit on a node's stream, whose segments have many shards each, would split each shard's relocated log into many.

**Cost.** If many shards of a restored cluster cannot checkpoint, their relocation takes several passes, half a trim interval apart.

**Test.** `TestPlannedStreamExpiresInBoundedPasses`.
