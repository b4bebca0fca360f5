# A controller with a stale map deleted stored answers

Suspected by a developer from reading the code, and reproduced in unit tests only.

**Symptom.** The stored answers of a witness, which can have the last copy of a write, were deleted while a recovery or a backup needed them. It takes a controller that was paused or replaced, or a slow request.

**Cause.** Two decisions rested on facts that a later map can undo. The sweep deleted the answers in a sealed stream if its map did not need the process, which could have joined or become a witness
since. `PruneAnswers` dropped [overdue entries](backup-omits-running-witness-write.md) if its map showed their owner as up.

**Fix.** The sweep requires a dead process. If its map lacks that process, it reads the map again. So does `PruneAnswers`, before it drops entries of an epoch that is not superseded.

**Cost.** One GET of the map in those two cases.

**Tests.** `TestSweepDeletesAnswersOnlyOfSealedStreamThatNoShardNeeds`, `TestPruneWithStaleMapKeepsOverdueEntries`.
