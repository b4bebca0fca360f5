# `rebuild` took a different state for a later one

Found by independent model testers of the operator's tools, and in a review.

| Case | Symptom |
|---|---|
| `repeated-rebuild-reverts-new-writes` | A repeat removed the applications' posts, and revived an account that they had deleted |
| `repeated-rebuild-deletes-accounts` | A repeat deleted each new account before it wrote it again, so an interruption lost it. Edited accounts got a false deletion |
| `rebuild-deletes-backed-up-writes` | It removed from the copy what the damaged cluster had lost |
| `lead-cases rebuild-from-unrelated-cluster` | With a wrong `--from` it deleted every account |

**Cause.** It made the copy equal to the damaged cluster. It knew neither where their histories part, nor who had written the copy, and it inferred deletions from absence.

**Fix.** Each record of the copy now has a position in the damaged cluster's log, and yields only to a later event there.

- A restore records the source's ID, the time and each shard's last position in the map. That orders the inherited records, and refuses another cluster.
- Each write of a run deletes a reserved key that names the revision that it copies. That orders the copied records, also if the damaged cluster loses them before a repeat.
- A record or an account is removed for a delete or a deletion in the damaged cluster's history. Loss reports decide only if that history is gone.
- An account whose last write has no marker must have had only expiries since the last marker. Otherwise the run ends. Each write has a condition that nothing but expiries has followed this check.

| Option | Why not |
|---|---|
| A record that says "complete" | It misses a copy that went into use after an interrupted run, and users would see it |
| `client.Backfill` | Its markers have no position, and it keeps a foreign write silently, where an operator must learn that the copy is in use |
| Compare the two clusters' timelines | A cluster without a cold start has none, and two such clusters have equal revisions |
| Trust the loss reports alone | A bucket can lose segments without a report |
| Refuse after any loss | That is when a rebuild is needed |

**Cost.** A map of a restored cluster has about 6 more bytes for each shard, at cluster version 6, and deltas omit them. A copy that an earlier release has restored is refused. All runs must fall within the copy's
`history-retention`. A changed account takes one more query. A repeat reads no account that is complete.

**Left.** See [rebuild-without-history](rebuild-without-history.md).
No condition says that an account is absent, so if another writer creates the same account with other keys during a run's first write, a later run takes those records for its own.

**Tests.** `TestRunInterruptedAtEachWriteLosesNothing`, `TestRunKeepsChangesOfOtherWriters`, `TestRunKeepsWritesThatDamagedClusterHasLost` and `TestDifferencesApplyExactlyTheWritesSinceTheBackup`.
