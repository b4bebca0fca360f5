# A former owner deleted a table that a rolled-back manifest names

Seed 76088275 at `8a4c214c`, found by a [soak](../measurements/soaks.md#open-at-the-last-soak) of the simulator.

**Symptom.** The manifest was rolled back by one version just as its shard moved. No table was missing yet, so the next owner accepted that version and built on it.
The former owner then deleted what its own last version had replaced. The next owner deletes that version's new tables as orphans, so both copies of the records are lost.

**Cause.** The queue of garbage assumed that a replaced table is never named again, and so deleted for ownerships that had ended.

**Options.**

| Option | Result |
|---|---|
| Read the manifest before each DELETE | A GET for each commit, and the rollback can still follow it |
| Commit manifests through numbered objects, like the map | The next owner would notice the rollback. It needs a new format and two more PUTs for each commit. Not built |
| **Only the present owner deletes** | The owner that deletes is the one that would meet the rollback at its next swap |

**Fix.** An ownership that has ended deletes only tables that it never committed, and leaves the others to the next owner's listing. One without a lease waits.
A move within 30 s of a merge therefore costs the next owner an empty commit and a second LIST, as a crash does.

**What remains.** A DELETE that is already sent when the shard moves can still apply after such a rollback. S3 has no condition on another key that could stop it.

**Test.** `TestFormerOwnerKeepsTablesOfRolledBackManifest`.

**A changed test.** `TestSupersededErasureStopsWritingTables` bounds what the new owner deletes. Where the stale owner commits first, the two deleted 46 and 64 tables, and now
delete 1 and 109. The test subtracts what the stale owner has left, which gives the same 64 against the same bound.
