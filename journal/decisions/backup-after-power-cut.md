# A backup after a crash of all nodes

## Problem

A power cut leaves every node up in the map. A backup took that for a running cluster, whose last writes are merely too recent. So the
restored cluster had no loss report, although a start of the original would have had one for every shard.

The stored data cannot tell the two apart. An idle cluster has the same objects as one that was idle, acknowledged a write and crashed before
the flush. No marker for "idle" helps, because withdrawing it would put a PUT before an acknowledgement. It takes evidence from after the backup began.

## Options

| Option | Result |
|---|---|
| Report a loss for every stream without a clean seal | Needs nothing new, but every restore of a scheduled backup has a report for every shard, so the reports say nothing |
| Wait for the streams to grow | The same for an idle cluster |
| Dial the nodes | Backups would need the cluster's network and certificates, which a host in another region may lack |
| A heartbeat from each node | 30 PUTs a second for 60 nodes, half as many as all flushes |
| **A heartbeat from the controller, with the processes that it hears** | One PUT in 2 s, whatever the size. The list covers a controller that survives alone and cannot update the map |

## Rules

A process counts as running only if the map shows it as up and the heartbeat lists it. One whose flush is overdue is not listed, since its
memory holds writes that the backup should have.

The backup waits for two changes of the object, and compares no clocks. The first can be the late PUT of a controller that has crashed. Each PUT is conditional on the one before,
and its list is taken after that ETag is known, so the second list is from after the backup began. That takes 2 to 4 s, or 10 s without a controller. A backup after a clean stop does not wait.

A clean stop during that wait also ends the heartbeats, and at first gave 8 of 10 shards a false report. So the backup then looks at the streams of the unlisted processes
again. One that was open at its read, and is now sealed cleanly, was running then. On five nodes, eight kills, stops and pauses of the controller during a backup gave no false report, nor did PUTs
of 3 and 6 s. PUTs of 9 s did, but with those the backup does lack writes that are older than the flush window.

The key is under `probe/`, which earlier releases ignore, so the controller writes it at cluster version 4 too. A controller of an earlier release
writes none, and its backups restore with loss reports. An idle cluster then cost 43,200 PUTs a day. [The election](one-election.md) has since halved the interval.

**Tests.** `TestRestoreReportsLossUnlessReplicasRunOrStoppedCleanly`, and `TestRestoreReportsLossOnlyAfterCrashOfAllNodes` on real processes.
