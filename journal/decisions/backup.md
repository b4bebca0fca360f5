# Backup and restore

## Problem

A plain copy of a live bucket races with merges and log trimming, and a cluster that starts on one has its source's ID, members and revisions.

## Options

| For the log after a shard's checkpoint | Verdict |
|---|---|
| Ask the cluster to checkpoint, and copy only tables | Not built: it needs a running, healthy cluster, and 8,192 PUTs in it for each backup |
| Copy the streams as they are | Not built: the restored map would need the source's members, and their unsealed streams give loss reports |
| Turn each log into a table, with the storage engine offline | The first plan, not built: it needs an event loop in the command, and a new kind of configuration without members |
| Keep each shard's log as a few objects, and restore them as the cleanly sealed stream of a dead placeholder | Chosen. The first start is an ordinary one, so the controller and recovery have no code for restores |

Shards are copied independently, since the promise is for each account. A table that is deleted before it is copied makes only its shard
read the manifest again, so the cluster pins nothing for a backup. The catalog is swapped at the start and the end of a run. That fences an
overlapping run with no lease, so a killed one can be resumed at once.

Adding 2^20 to the epochs is not enough: two restores of one backup would give the same revisions to different writes. The epoch therefore also follows
the clock, at two a second.

## Measured

The full aged data set: 4 million accounts, 200 million records and 27 GiB on six nodes. 6,000 writes and 12,000 reads a second ran during both backups, and none
failed. A node was killed during the first. Three stand-ins had their default latency and the faults below, and the source allowed 552 GETs a second. One run, on
16 cores at a load average of 60 to 110, so the load's p99 of 0.1 to 2 s says nothing about a backup's effect.

| Step | Time | CPU | Copied | Reused | Peak memory |
|---|---|---|---|---|---|
| Backup, resumed after SIGKILL at 20 s | 113 s | 241 s | 22.1 GiB | 4.4 GiB | 1.8 GiB |
| Second backup | 11 s | 7 s | 180 MiB | 26.4 GiB | 1.0 GiB |
| Restore into a third store, resumed after SIGKILL at 20 s | 72 s | 209 s | 19.7 GiB | 6.9 GiB | 1.6 GiB |
| `verify`, which passed | 60 s | 260 s | | | 1.2 GiB |
| Start of six nodes, with no loss report | 9 s | | | | |

`aged compare` then found 201,703,941 records equal in value and revision. The other 68,804 were later than every restored record of their account, and
none was sent more than 5 s before the second backup began.

### An earlier run

The aged data set at 100,000 accounts for each of 6 nodes (408 shards, 30.5 million records, 3.1 GiB), which is 15% of its full size. 6,000 writes/s ran during
both backups, a node was killed during the first, and both stand-ins had their default latency and 2% each of failed GETs, failed PUTs, lost PUT replies and cut bodies.
One run, on 4 cores of a busy machine.

| Step | Time | Copied | Reused | Peak memory |
|---|---|---|---|---|
| Backup, resumed after SIGKILL at 8 s | 25.5 s | 2.6 GiB | 582 MiB | 1.8 GiB |
| Second backup | 10.9 s | 45 MiB | 3.2 GiB | 0.2 GiB |
| Restore, resumed after SIGKILL at 5 s | 25.4 s | 2.9 GiB | 313 MiB | 1.5 GiB |
| Start of six nodes, until ready | 8.5 s | | | |

`verify` passed. All 30,536,218 aged records and 268,816 of the load's were equal to the source's in value and revision. The other 180,352 were later than every
restored record of their account. Verifying the tables takes nearly all the CPU: 54 s for the backup, and 55 s for `verify` alone.

## Damage in a backup

One changed byte in a backed-up table passed eight more backups, and failed the restore: a run trusted any listed object of the right size.

| Option | Verdict |
|---|---|
| Reread all that a run reuses | Not by default: the second backup above would take the 60 s of `verify`, not 11 s. It is what `--keep 1` does |
| Record ETags in the snapshots | Not built: the previous release could not restore them, and an unchanged shard has no new snapshot in which to note a check |
| Reread the keys whose hash matches the run number | Not built alone: unfinished runs use up numbers, so some objects would miss their turn |
| An inventory for each shard, with sizes, ETags and the run of its last full check | Chosen, and [later removed](../bugs/backup-reuses-damaged-object.md). It costs one GET for each shard, and a PUT if it changed. Losing it only costs reads |

A damaged source shard carries its last snapshot into each new generation. Leaving it out would have expired the only good copy after `--keep` runs. The catalog names
such shards in a trailer that the previous release refuses, so that it can't restore an old shard as if it were current.

The catalog alone names the generations, so it has a copy. A run stores both before it writes or deletes anything else, so either is right by itself.
Storing the copy last made an interrupted run add a generation, and its repetition another, so the catalog's swap stays the last write.

## Wrong guess

The runbook first repaired a table with `aws s3 cp BACKUP - | aws s3 cp - CLUSTER`. In its trial the table was newer than the backup, and the pipe stored an empty object.
