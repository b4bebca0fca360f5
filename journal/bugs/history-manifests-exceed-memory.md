# Manifests with a long history exceed the memory limit

Case `history-manifests-exceed-memory`, found by an independent model tester of the storage engine.

**Symptom.** With names of the maximum length and frequent checkpoints of 512 shards, a 96 MiB node reached 126 MiB.

**Cause.** A manifest describes each table of each retained checkpoint, with its first and last key. Owners and successors held whole manifests, and no reservation counts them.
With ordinary names that is about 500 bytes for each of a shard's 432 checkpoints.

**Fix.** A successor drops the history of a manifest that it loads, unless a deletion is unerased. An owner merges consecutive intervals while its histories take over an eighth of the
memtables' limit. The result is what one checkpoint of those entries would have written, so the format is unchanged. Its writes take at most that eighth, measured by decoding them, because a
consumer loads an interval whole. Its checkpoints end within one 32nd of the retention, and an idle shard's expiry now waits a 32nd too, so history still expires at most a sixteenth late.

The merge alone did not pass the case, in which one node owns all shards. Each row adds to the last, one run each:

| Change | Peak, MiB | Checkpoints of each shard | Why it grew |
|---|---|---|---|
| Two merges at a time, of eight intervals or more | 126 | 28 | The merges were too few |
| Four intervals, and a limit by bytes | 103, and rising | 21 | They waited for a processor behind 512 urgent checkpoints |
| They pass checkpoints | 102, and rising | 24 | So did the merges of runs, and each shard had 12 |
| Merges of runs under 128 KiB pass too | 93, and rising | 29 | The cache kept each merged interval for 2 minutes |
| **It does not get them** | **78** | **63** | |

| Rejected | Objection |
|---|---|
| Charge manifests to the memtables' limit | More pressure makes more checkpoints, and smaller ones |
| Expire history early | It breaks the promised retention |
| Share equal keys between tables | It passes the case, which rewrites one key, and bounds nothing |
| Load the history only when it is needed | One path that collected tables by an incomplete manifest would delete them for good |

The merges first had the priority of reads, and no limit but their bytes. By the code, a larger node that inherits long histories would then have queued 32 GETs for each shard at once, beside users' reads.
Now at most 16 run, with the priority of other merges.

**Cost.** By the code, a node beyond the budget adds up to two PUTs and eight GETs for every three checkpoints, and rewrites an interval until it is full.

**Limit.** A shard keeps an interval for each 32nd of the retention that had a write, up to three more, and one or two for each eighth of the memtables' limit that it retains. A small
node that takes over from a large one holds the whole history until it has merged it.

**Tests.** `TestOwnerHasBoundedHistoryInMemory`, `TestSmallOwnerMergesInheritedHistory`, `TestMergedHistoryHasEveryWriteAndTime`, `TestFewHistoriesAreMergedAtOnce` and `TestSuccessorKeepsNoHistoryInMemory`.
The small limits of the model tests and the simulator cause merges too.
