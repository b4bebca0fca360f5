# A second failover exceeds the memory limit

Case `second-failover-exceeds-memory`, found by an independent model tester of the storage fixes.

**Symptom.** Of four nodes of 96 MiB with 4,096 shards, one was killed and another paused for 6 s. Under contention for processors, a survivor exceeded its limit in 8 of 13 runs, by up to 16 MiB.

**Cause.** The heap held 9 to 22 MB of decoded maps. Each failover adds a configuration of 96 bytes to every shard, and each of an urgent update's five swaps decoded a map of its own, as did each poll and check.
The swaps and proposals also encoded the same map 15 times at once.

**Wrong guess.** We expected a pointer that retains old maps. After the failovers, a collection left at most 3.5 MB of configurations, so the maps were only in flight together.

**Fix.** Shards with equal configurations share one slice in a decoded map or delta. The requests of an update share one encoding (`Map.WithSharedEncoding`). The encoder and the planner size their buffers in advance.

Four such clusters and eight busy loops shared four processors, and heap profiles were taken near the peaks:

| Version | Highest peak of each run, MiB |
|---|---|
| Before | 100, 112, 108 |
| Shared configurations, and the encoder's buffer | 86, 86, 90, 88, 84, 93, 95, 89, 85 |
| **All** | 86, 81, 84, 83, 83, 89, 93, 88, 91, 87, 88, 82 |
| Before, without profiles | 91, 108, 100 |
| **All**, without profiles | 87, 84, 89, **97**, 86, 87, 88, 83, 83 |

**Cost.** Decoding takes a hash look-up for each shard. No format changes.

**The remaining excess.** One of those 21 runs still exceeded the limit, and later builds reached 102 MiB. We blamed the state of each shard, which has no reservation.
The heap profiles sample every 4 MiB, and hid the largest item. With samples of 64 KiB, the map's shared zstd encoder and decoder held 18 MB: the library keeps one state
for each processor of the machine, here 32, and uses them in turn. They now have two each. Pools, which the table measures, moved their channels between the fake clocks of tests. The state of the shards and the reports took about 9 MB each.

| Two such clusters on two processors | Highest peak of each run, MiB |
|---|---|
| Before | 100, 93 |
| **With pools** | 86, 87, 88, 87, 85, 83, 88, 86 |

**Still over the limit.** Three later runs on a far busier machine peaked at 89, 89 and **104** MiB. The collector then got too little time, and the shards' state still had no reservation.
The largest items left were the slices of the reports, which grew by appending. They are now sized in advance: four runs then peaked at 84 to 88 MiB, which is too few to show a gain.

**Two causes that grow with the shard count.** The peak was nearly always the controller's. We added goroutine profiles and the runtime's memory classes to the heap profiles:

- Urgent checkpoints had no limit on their number, and their window counts only the bytes of the rows. 541 goroutines waited to swap a manifest, each with its plan, and stacks took 9 to 11 MB. On another node, 176 waited to load one.
  Both now take turns: 64 at once, or one for each 128 KiB of the memtables' limit.
- The samples by which the controller finds [degraded nodes](../decisions/degraded-nodes.md) held all reports and the map, for six seconds. One profile had eight reports of 408 KB from the controller itself. A sample now has three numbers for each member.

| Version | Highest peak of each run, MiB |
|---|---|
| Before, with a profiler | 100, 96, 95 |
| Checkpoints and loads take turns, with a profiler | 93 |
| **That, and small samples**, with a profiler | 83 |
| Before, and **both**, as two clusters that shared two processors | 88, 92, 86, and **82, 81, 87** |

These are few runs, on a busy machine.

**Wrong guess.** We expected to charge every shard's state to the budget. It is about 4 KiB, but the fixed 16 MiB already cover an idle node with 4,096 shards, and the smallest node has only about 9 MB for data.
So only further shards are charged, up to a third of the memory for data. Beyond that the node warns at its start. It does not refuse to start, since a node of a large cluster holds few of the shards, and one that ran before an upgrade must run after it.
That reservation follows from the profiles at 4,096 shards, and no larger count was measured.

**Tests.** `TestMapsInFlightFitSmallestNode`, `TestRequestsOfFailoverShareOneEncoding`, `TestUrgentCheckpointsOfManyShardsTakeTurns` and `TestLongSecondFailoverFitsSmallestNodes`.
