# An expiry counted as another writer's edit

Case `lead-cases resumed-import-loses-renewal`, found by an independent model tester of the tools, and the rest of [an earlier bug](rollback-conflicts-with-own-expiry.md).

**Symptom.** A resumed import skipped the line that made its own expired record permanent. A rollback reported a conflict if the sweep deleted a record after its start.
A backfill skipped a record that had expired before its time, if the delete was logged after that.

**Cause.** Nothing told an expiry's tombstone from a client's.

**Fix.** A tombstone has the mark `IsExpiry`. Queries for differences and changed keys then report the put that expired, if that is after their time, so clients need no change.
The log needs none either: an expiry's request ID already encodes its position. Key blocks store the mark as state 2, from cluster version 6 on.

| Option | Why not |
|---|---|
| Compare the delete's commit time with `expires_at` | It takes a client's delete of a due record for an expiry, and overwrites it |
| Add a marker key to each expiry, like a backfill | It doubles the tombstones of sessions, and needs a second lookup for each key |

**Cost.** A format change. A checkpoint before `finalize-upgrade` drops the marks. Such a delete counts as an edit, as before,
which keeps the record absent and reports it.

**After a switchover** an independent model tester found the mark missing on every delete, so an import skipped 20 of 20 lines. The ID encodes the source's position, and the standby compared
it with its own. It now uses the source's index, which each of its entries has (`TestStandbyRecognizesExpiryOfItsSource`).

**After a standby's catch-up** another tester found the same 20 lines skipped. A standby that is behind a checkpoint gets entries that its source rebuilds from tables, and those had no request ID.
A rebuilt expiry now gets an ID with its position and the time 0, so it raises no horizon and matches no request (`TestEntriesFromTablesKeepExpiryMark`).
After two switchovers in a row, the third cluster got IDs with the first's index. A source now rewrites such an ID with its own position (`TestExpiryIsRecognizedThroughChainOfStandbys`).

**Test.** `TestResultDoesNotDependOnWhenExpiryIsLogged`, `TestTablesOfClusterVersion5HaveNoExpiryMark`, and the simulator's model of past reads.
