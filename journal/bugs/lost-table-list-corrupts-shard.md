# The loss of a table list corrupts its shard

A documented limit of [table lists](../decisions/table-lists.md), which an independent model review listed as a bug. It is fixed from cluster version 6 on.

**Symptom.** The bucket loses a list, and the shard moves to a node that does not have it in memory. The shard is marked corrupt, and no backup has that object.

**Cause.** Only the owner and the successor can write the list again. The owner of an idle shard checked it every 6 hours.

**First fix.** The owner checks it every 5 minutes. The loss and the end of both nodes must now fall within that time, or within a failover that postpones the check, or in a stopped cluster.

**Cost.** One GET of one byte in 5 minutes for each idle shard with a list.

Every 25 s was tried first. That broke the rule that an idle cluster leaves the bucket alone, in 8 of 200 seeds and in the storage model.

**Second fix.** Each list is stored twice, and a load falls back to the mirror. The list's number says that it has one, so no encoding changed. The owner's check and the listing of a new owner
cover both objects, and replace the pair if either is damaged. An owner replaces a list from before the upgrade at its next check.

That also ends [a variant](../decisions/seeds-catch-mutations.md): a successor whose GETs kept failing counted as warm, so a stopping owner did not wait to store the list again.

**Cost.** A second PUT for each list, beside the first, and a second GET of one byte for each check.

| Option | Objection |
|---|---|
| Rebuild the list from the tables | A table does not record its run, and orphans overlap the runs. The manifest's checksum could confirm a guess, but not guide the search |
| Put the lists in backups | A list changes with any of its tables, so the backup's is seldom the lost one |
| **Store each list twice** | At first rejected, since a lifecycle rule would delete both. But such a rule deletes the listed tables first, which are older |

The loss of both objects together with both nodes still needs a versioned bucket or `qshard rebuild`, like the loss of a manifest.

**Tests.** `TestShardSurvivesLossOfTableListAndOwnerAtOnce`, `TestNextOwnerWhoseLoadsHaveFailedSurvivesLossOfTableList`, `TestIdleShardMirrorsTableListAfterUpgrade` and
`TestOwnerOfIdleShardReplacesLostTableList`. The simulator's faults of a list now damage its mirror too, so that they still need the owner's check.
