# Manifests with a long history exceed the memory limit

Case `history-manifests-exceed-memory`, found by an independent model tester of the storage engine. **It is open for owners.**

**Symptom.** With names of the maximum length and frequent checkpoints of 512 shards, a 96 MiB node reached 126 MiB.

**Cause.** A manifest describes each table of each retained checkpoint, with its first and last key. Owners and successors held whole manifests, and no reservation counts them.

**Partial fix.** A successor drops the history of a manifest that it loads, unless a deletion is unerased. It encodes and decodes the rest, because decoded keys alias the whole stored object.
That costs one encoding for each load, in a task.

**What remains.** An owner holds the history: 1.5 MB for a shard with 600 checkpoints and account names of 2 KiB. We built none of these:

| Option | Objection |
|---|---|
| Charge manifests to the memtables' limit | No checkpoint frees them, so writes would stop until the history expires |
| Expire history early | It breaks the promised retention |
| Share equal keys between tables | It passes the case, which rewrites one key, and bounds nothing |
| Store old intervals in objects of their own, or merge them | This is the fix. It changes the format, collection, erasure and backups, and there was no time |

**Tests.** `TestSuccessorKeepsNoHistoryInMemory` passes. `TestOwnerHasBoundedHistoryInMemory` is expected to fail.
