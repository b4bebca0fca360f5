# One restored log exceeds the smallest nodes

An independent model tester of the operator's tools found `restore-exceeds-small-nodes`. A backup with 46 MB of one shard's log was restored on nodes of
96 MiB, and the peak memory was 125 and 126 MiB.

**Cause.** A recovery holds its shard's whole log, and `hasRoom` admits alone one that exceeds the limit. Larger nodes let a log grow to about 48 MiB.

**Fix.** A restore writes a log of several objects as tables, with one checkpoint for each object (`storage.Checkpointer`). An object has about 4 MiB. The tables' numbers follow from the
new cluster's ID, so a resumed run writes the same objects, and a takeover replaces none.

**Rejected.** Refusing the log would stop its shard for good. We also believed that a recovery cannot checkpoint a prefix, because it finds the chain from the end backward. That was wrong; see below.

**Cost.** `restore` encodes those tables, again if it is resumed. The backup's format is unchanged.

**Without a restore,** a small node still loaded a large one's whole log if it took over from it, or started on its bucket: 99 to 114 of 96 MiB in five runs.
A lower limit for a shard's log would pass the test and bound nothing, since a large node's log keeps growing while its checkpoint is late.

**Failed attempts.** We tried to cut what a node needs beside the log. With the same 46 MB, the excess arises during the download:

| Version | Peak of each run, MiB |
|---|---|
| Unchanged | 105, 104, 101 |
| A quarter of the download window | 102, 100, 98 |
| That, and a collection that returns memory to the kernel after each GET | 97, 107, 101 |

The binary's pages, the idle heap and the log itself take about 80 MiB, and neither change would bound a longer log. Neither was kept.

| Later attempt | Result |
|---|---|
| A large fragment keeps the buffer of its GET, in place of a copy | 100 to 103 MiB in eight runs, against 95 to 106. Not kept |
| An owner checkpoints a log at a twelfth of its smallest replica's memory | No gain: with a running owner of 4 GiB, the small followers peaked at 62 to 68 MiB without it. A follower that drops entries already asks for a checkpoint |

So the excess needs a start on smaller nodes, or a checkpoint that is late.

## Recovery in parts

The smallest node has about 5 MB for logs, so no saving beside a log of 46 MB could have been enough. A recovery now holds at most the memory for logs. When its assembly is full, it drops the entries,
keeps the position that the chain has reached, and goes on backward from there. Once the chain meets the checkpoint and the epoch is active, it checkpoints the parts, oldest first, through an ownership that serves nothing
(`storage.PrefixWriter`). The newest part then starts the epoch as any log does. A stream's directories select the fragments of a part before the download. No format changes.

- A part ends only at or before the durable point, so its checkpoint is one that an earlier owner could have written. A successor continues from it.
- A stop entry without a later write stays in the log, because tables have none.
- A later part first reads only the stream of its epoch's owner. Earlier owners' streams would fill it with entries that the chain does not reach.

| Version | Highest peak of each run, MiB |
|---|---|
| Before, with a profiler | 105 |
| **In parts** | 83, 72, 72, 71, 83, 72 |

**Rejected.** Going forward from the checkpoint would download the log once, but needs a proof that an entry of an earlier epoch is committed, and the directories have none. Parts of a number of entries bound nothing if the sizes vary.

**Cost.** Such a log is downloaded twice, and its checkpoints run in sequence, so the shard's outage grows with the number of parts. A log that fits takes the same steps as before.

The simulator's random seeds do not reach a split. With parts of 1,500 bytes, 500 seeds split logs 521 times and broke no safety rule. Nine missed the failover deadline while their parts advanced, at 0.5 to 2 s for a step and more on a slow bucket.

**Limits.** A part has whole fragments, and one can be as large as its writer's segment, 16 MiB. The entries after the durable point cannot be checkpointed before the epoch starts, and are loaded whole. So are segments of format version 1, which have no directory.

**Tests.** `TestLongRestoredLogFitsSmallestNodes`, `TestLongLogIsRestoredAsTables` and `TestCheckpointsWithoutOwnerMatchModel`.
For the parts: `TestLongInheritedLogFitsSmallestNodes`, `TestLogBeyondMemoryIsRecoveredInParts`, `TestPartsEndOnlyAtDurableEntries` and `TestPrefixWriterLeavesStopEntryInLog`.
