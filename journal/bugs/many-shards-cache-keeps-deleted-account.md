# With thousands of shards, caches kept deleted accounts

Case `many-shards-cache-keeps-deleted-account`, found by an independent model tester of [the previous fix](busy-successor-keeps-deleted-account.md).

**Symptom.** Four small nodes with 4,096 shards and an `--erasure-delay` of 60 s still had 25 to 34 of 100 deleted accounts in their caches after 75 s.

**Cause.** A successor learns of an erasure from the shard's manifest, and one round of its loads took minutes.

**Fix.** A shard whose load has waited for a quarter of the delay gives up its cached tables until its turn comes.

**Rejected.** Precedence for erasures needs a new field in the owners' hints, and fails again when most shards have one.

**Cost.** On such a node, a takeover finds a colder cache.

**Test.** `TestSuccessorCacheErasesAlthoughRoundOfLoadsExceedsDelay`.
