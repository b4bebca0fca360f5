# Exports fail far below their memory limit

Case `exports-evicted-by-double-count`, found by an independent model tester of the storage engine.

**Symptom.** 9 of 20 exports of one shard lost their snapshot at a checkpoint. Together they kept 10 MiB, of a limit of 48.

**Cause.** Each detached snapshot was charged the whole size of its memtables, although snapshots of one shard share them.

**Fix.** The node counts each memtable once, by its shard and first log index, for as long as any snapshot keeps it.

**Cost.** A pass over the at most 256 snapshots for each new manifest, and when a detached one ends.

**Test.** `TestExportsCountSharedMemtableOnce`.
