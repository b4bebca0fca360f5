# A group that was newer than the backup skipped its backlog after `rebuild`

**Found by** an independent model tester, with no fault. The group got none of 20 writes that the copy had, and every command exited with 0.

**Cause.** `rebuild` visits the listed accounts, and a group's state is in a reserved one. So the group's first poll in the copy created it anew, at the present.

**Fix.** A run creates each group that the copy lacks, with its filters, at the time from which none of its partitions skips a change. For that, `GET /v1/groups` lists the groups of one shard.
If damage, the retention, the token or an earlier release prevents that, the command says so.

| Option | Why not |
|---|---|
| Start every new group of a restored cluster at the restore | A really new group would get up to three days of old changes |
| Let `group --restart` do that | Consumers may send a restart at each start, with the same effect |

A second tester found that the first version kept any group of the same name, also one that had since been replaced with other filters. A run now compares filters, partitions and position.

**Cost.** One request for each shard, and a new route.

**Test.** `TestGroupsCreatedAfterTheBackupGetTheCopiedWrites`.
