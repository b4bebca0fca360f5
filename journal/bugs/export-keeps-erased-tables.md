# An export keeps another account's erased values

Case `export-keeps-erased-tables`, found by an independent model tester of the storage engine.

**Symptom.** Without history, an open export kept a deleted account's values in the bucket past `--erasure-delay`, and status was silent.

**Cause.** Snapshots got their deadline when a deletion came due and after an erasure's rewrite, but not when a merge dropped the deletion between the two.

**Fix.** They get it whenever a new manifest has erased a deletion, whichever job wrote it.

**Cost.** An export can expire earlier if a merge drops a deletion before it is due.

**Test.** `TestExportKeepsNoAccountThatMergeHasErased`. Its first version passed without the fix, because its snapshot was detached before the deletion came due.
