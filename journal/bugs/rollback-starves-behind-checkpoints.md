# A rollback starved behind checkpoints

Case `rollback-starves-behind-checkpoints`, found by an independent model tester of the storage engine.

**Symptom.** Other accounts flooded a shard on small nodes, and the rollback of 3 MB of deleted records timed out.

**Cause.** The condition that protects absent keys fails whenever a checkpoint passes while the write waits. The clients fell back to the account's revision only after a read of several pages.

**Fix.** Both always fall back to it. That condition is the stricter one.

**Cost.** One more write in a rollback that races with another writer.

**Tests.** `TestRollbackOfOnePageOutlastsCheckpoints`, and its namesake in `changes.test.ts`.
