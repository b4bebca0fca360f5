# The expiry of a restore's stream delayed erasures

Case `restore-expiry-delays-erasure`, found by an independent model tester of the storage fixes. It was a regression of [the fix that lets that stream expire](restored-segments-never-expire.md).

**Symptom.** An old backup of 4,096 shards was restored, with bucket requests of 50 to 500 ms and `--erasure-delay 1m`. A deleted account stayed in the restore's segment for 200 s, against 46 s before.

**Cause.** All segments had expired at the start. One pass read a manifest for each shard and copied its log, and stored the bound only at its end. Checkpoints covered the shards
long before, but no trim with a newer map starts during a pass.

**Fix.** A pass over a restore's stream takes only as many shards without a checkpoint as it can copy in one margin of the expiry: at least 20. The account left after 44 s.

**What went wrong.** The first version counted segments, so each of 24 evenly spaced damaged shards took a pass of its own. An independent model tester of the fix wrote the case `bounded-expiry-delays-erasure` for it.

**Rejected.** The same limit on a node's stream, whose segments have many shards each, would split each shard's relocated log into many.

**Cost.** If many shards of a restored cluster cannot checkpoint, their relocation takes several passes, half a trim interval and at least 4 s apart. With `--erasure-delay 1m`, a pass takes 28 shards, so hundreds exceed that delay.

**Tests.** `TestPlannedStreamExpiresInBoundedPasses` and `TestExpiryOfPlannedStreamCountsOnlyShardsWithoutCheckpoint`.
