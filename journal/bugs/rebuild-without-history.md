# Without the damaged cluster's history, `rebuild` cannot tell a loss from a deletion

Open. Found in the review of [an earlier fix](rebuild-removes-later-writes.md). If that history is damaged, or no longer reaches back to the backup:

- A record or an account that was lost without a report is deleted from the copy.
- An account that was deleted and created again gets its present records, but its earlier ones are deleted singly, and so are not erased.

**Cause.** Merges drop deletes and account deletions, and the map does not say at which log index an epoch began. So both histories leave the same tables.

| Option | Why not |
|---|---|
| Keep whatever has no delete in the history, if the shard's epoch has risen | Any restart would then bring back all data that users have deleted since the backup |
| Delete each account of which no record of the backup is left | It logs false deletions, and erases the history of accounts that were only edited |
| Store each epoch's first index in the manifest, and each account's last deletion in its row | It would fix both, but needs new formats, and helps no cluster that is damaged before. Not built |

**Test.** `TestRunWithoutHistoryTellsLossesFromDeletions` expects both failures.
