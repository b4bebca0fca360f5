# The loss of a table list corrupts its shard

A documented limit of [table lists](../decisions/table-lists.md), which an independent model review listed as a bug. It is partly fixed.

**Symptom.** The bucket loses a list, and the shard moves to a node that does not have it in memory. The shard is marked corrupt, and no backup has that object.

**Cause.** Only the owner and the successor can write the list again. The owner of an idle shard checked it every 6 hours.

**Fix.** The owner checks it every 5 minutes. The loss and the end of both nodes must now fall within that time, or within a failover that postpones the check, or in a stopped cluster.

**Cost.** One GET of one byte in 5 minutes for each idle shard with a list.

Every 25 s was tried first. That broke the rule that an idle cluster leaves the bucket alone, in 8 of 200 seeds and in the storage model.

**Open.** No attempt at the rest was built. These were considered:

| Option | Objection |
|---|---|
| Rebuild the list from the tables | A table does not record its run, and orphans overlap the runs. The manifest's checksum could confirm a guess, but not guide the search |
| Store each list twice | It needs a new format, and whatever deleted one object, such as a lifecycle rule, meets its twin of the same age |
| Put the lists in backups | A list changes with any of its tables, so the backup's is seldom the lost one |

A versioned bucket has the object. Otherwise `qshard rebuild` gives the shard its state in the backup.

**Tests.** `TestOwnerOfIdleShardReplacesLostTableList`. `TestShardSurvivesLossOfTableListAndOwnerAtOnce` is expected to fail.
