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

**A DELETE in flight.** One that is already sent when the shard moves could still apply after such a rollback, and S3 has no condition on another key that could stop it.
From cluster version 6 on, the owner first stores a [marker](lost-table-beside-orphan.md) of its version, and then reads the manifest. A rollback before that read stops the DELETE.
Whoever loads the old version after it lists the marker, and keeps the merge's output until the repair. Neither step suffices alone: a marker that comes after the next owner's listing shows nothing.

The argument leaves one order. The next owner loads and lists before the former one's merge has stored a table, and commits nothing until after that one's DELETE and the rollback.
The former owner would have to keep its lease through the merge, the commit and the delay of its garbage.

**Tests.** `TestFormerOwnerKeepsTablesOfRolledBackManifest`, `TestRollbackWithDeleteInFlightLosesNoTable` and `TestOwnerDeletesNoTableAfterRollback`.

**A changed test.** `TestSupersededErasureStopsWritingTables` bounds what the new owner deletes. Where the stale owner commits first, the two deleted 46 and 64 tables, and now
delete 1 and 109. The test subtracts what the stale owner has left, which gives the same 64 against the same bound.
