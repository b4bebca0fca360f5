# Without the damaged cluster's history, `rebuild` could not tell a loss from a deletion

Found in the review of [an earlier fix](rebuild-removes-later-writes.md). If that history is damaged, or no longer reaches back to the backup:

- **Fixed.** A record or an account that was lost without a report was deleted from the copy.
- **Open.** An account that was deleted and created again gets its present records, but its earlier ones are deleted singly. So they stay in the copy's history for its retention.

**Cause.** Merges drop deletes and account deletions, and the map does not say at which log index an epoch began. The first guess was that both histories leave the same tables.
That holds for one account, but the revisions of the shard's other accounts show how far each epoch's log was kept.

**Fix.** Without history, an absence counts as a deletion only if the shard still has the write's epoch, or if another account's revision follows the write in the same log.
Otherwise the copy keeps the record, and the run names the account.

**Cost.** One more list of the damaged cluster's accounts, only in such a run. A real deletion is kept and named if no readable account has such a revision, which is likely only in a shard of few accounts.

| Option | Why not |
|---|---|
| Keep whatever has no delete in the history, if the shard's epoch has risen | Any restart would then bring back all data that users have deleted since the backup |
| Delete each account of which no record of the backup is left | It logs false deletions, and erases the history of accounts that were only edited |
| Store each account's last deletion in its row | It would fix the open half, but keeps a trace of each erased account for good, needs a new format, and helps no cluster that is damaged before. Not built |

**Tests.** `TestRunWithoutHistoryTellsLossesFromDeletions`, which expects the open half to fail, and `TestRunWithoutHistoryAppliesDeletionsAfterRestart`.
