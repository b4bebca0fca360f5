# One restored log exceeds the smallest nodes

An independent model tester of the operator's tools found `restore-exceeds-small-nodes`. A backup with 46 MB of one shard's log was restored on nodes of
96 MiB, and the peak memory was 125 and 126 MiB.

**Cause.** A recovery holds its shard's whole log, and `hasRoom` admits alone one that exceeds the limit. Larger nodes let a log grow to about 48 MiB.

**Fix.** A restore writes a log of several objects as tables, with one checkpoint for each object (`storage.Checkpointer`). An object has about 4 MiB. The tables' numbers follow from the
new cluster's ID, so a resumed run writes the same objects, and a takeover replaces none.

**Rejected.** Refusing the log would stop its shard for good. A recovery cannot checkpoint a prefix before it loads the rest, because it finds the chain from the end backward.

**Cost.** `restore` encodes those tables, again if it is resumed. The backup's format is unchanged.

**Open without a restore.** A small node still loads a large one's whole log if it takes over from it, or starts on its bucket: 99 to 114 of 96 MiB in five runs.
A lower limit for a shard's log would pass the test and bound nothing, since a large node's log keeps growing while its checkpoint is late. A fix needs a recovery that checkpoints before it has loaded all, and was not tried.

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

So the excess needs a start on smaller nodes, or a checkpoint that is late. A recovery in parts would take one checkpoint for each part in sequence, and so trade the excess for a longer outage.

**Tests.** `TestLongRestoredLogFitsSmallestNodes`, `TestLongLogIsRestoredAsTables` and `TestCheckpointsWithoutOwnerMatchModel`.
`TestLongInheritedLogFitsSmallestNodes` is expected to fail.
