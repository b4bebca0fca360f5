# A resumed restore worker stored an erased account

Case `resumed-restore-stores-erased-bytes`, found by an independent model tester of the operator's tools.

**Symptom.** A worker was paused and replaced. The restored cluster confirmed an erasure, and the worker then stored the account's tables in it.

**Cause.** Only the nodes' PUTs [expired](../decisions/expiring-puts.md). A worker checked the map once for each shard.

**Fix.** All writes of a restore before its map, copies on the server too, are presigned. They expire one lifetime after a read that found no map. The lifetime follows from the settings that the
new cluster inherits, and is the shortest if it inherits none. The nodes need no change: an owner already waits a settling time after its first map, and then lists the tables and streams.

| Option | Why not |
|---|---|
| Check the map before each PUT | The pause can follow the check |
| Name restores in `not_covered` | Every erasure of a restored cluster would have that gap for ever |
| The worker deletes what it has stored late | The bytes have returned by then, and it can be killed |

**Cost.** One GET in each third of a lifetime. The credentials of a restore must allow presigned PUTs, as those of the nodes must. A store that refuses presigned copies gets uploads.

**Left.** A copy that the store has begun in time must end within `--bucket-idle-timeout` after its expiry. Nothing in S3's interface can end it. A worker of an earlier release signs no expiry.

**Tests.** `TestPausedRestoreWorkerStoresNoDataInRunningCluster` and `TestRestoreRenewsPermitThatPauseHasEnded` pause at every request. `TestContract` checks the copies.
