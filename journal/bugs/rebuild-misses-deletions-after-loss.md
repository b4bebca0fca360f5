# After a loss without a report, `rebuild` left out the deletions that followed it

Found by an independent model tester. The bucket was replaced by an earlier copy, so the backup was ahead, and no loss report existed. Accounts and records that
users deleted afterwards stayed in the restored copy.

**Cause.** The deletions reused log indexes of the backup, in a later epoch. Only loss reports lowered the index from which a run asks for the history.

**Fix.** A run searches the damaged shard's change stream for its last write of the backup's epoch, and asks for the history after that. It does the same for the epoch of a marker.

| Option | Why not |
|---|---|
| Ask for each account's whole history, and compare epochs | An account deletion comes with an index alone, and a query before the retained history fails |
| Ask by the time of the backup's last write | It relies on clocks, and markers have no time |
| Let the owner name the start of each epoch | The damaged cluster may run the previous release |

A wrong guess: a cursor beyond the log's end would give an empty page. It gives `cursor_expired`, which the search took for missing history.

**Cost.** A shard whose epoch has risen since the backup takes a few reads of its stream, and about twice the logarithm of the lost entries after a loss. The token for the damaged cluster needs the verb `changes`.

**Tests.** `TestRunAppliesDeletionsAfterUnreportedLoss` and `TestKeptIndexSeparatesEarlierFromLaterWrites`.
