# Checkpoints starve merges

Case `checkpoints-starve-merges`, found by an independent model tester of earlier fixes.

**Symptom.** With 50 to 500 ms of bucket latency, the workload of [an earlier case](history-manifests-exceed-memory.md) again took a 96 MiB node to over 120 MiB.

**Cause.** Nothing limited urgent checkpoints. They used all 48 write connections, so no merge got one. Each also added a run and an interval to a manifest, faster than the bounded number
of merges could have removed them. With ordinary names at 1,000 writes a second, a node also finished no merge for 80 s.

**A fix that was undone.** Merges exerted backpressure. While half of their slots were in use, at most 32 checkpoints ran. While the histories had twice their budget and were being merged, at most 8 did.

| Version, one run each | Peak, MiB | Checkpoints of each shard |
|---|---|---|
| Before | 128, and rising | 15 in 93 s |
| Rejected: merges may take a quarter of the connections from checkpoints | 126 | 19, with 1,647 merges in all |
| Backpressure | 74 | 14 in 480 s |
| Backpressure, with `--history-retention 0` | 73 | 18 in 170 s |

An independent model tester of that fix found two worse bugs, with ordinary names on the same nodes. In `paced-checkpoints-refuse-writes`, 88% of 1,000 writes a second were refused, against none before.
In `paced-checkpoints-starve-erasures`, up to 22% of the deleted accounts outlasted `--erasure-delay`, because the waiting checkpoints had no order.

**Fix.** The mistake was to count a checkpoint only as freeing memory. A shard's backlog is now the growth of its manifest, in bytes of memory, since it last needed no merge.
Memory pressure starts only a checkpoint that frees twice that. So checkpoints become fewer and larger as merges fall behind, and the memtables' limit bounds the backlog too. Checkpoints for
an age or an erasure never wait, and neither does a recovery. Shards get their merges in order of waiting time. Merges of history are limited to 128 inputs together, not to four of up to 32.

| Version, one run each | Peak with long names, MiB | Ordinary writes refused |
|---|---|---|
| Before | 127, and rising, with no merge at all | 20% in seconds 200 to 300 |
| Rejected: a budget for the node's backlog, and no urgent checkpoint for a shard beyond an equal share | 74 | 3% already in seconds 110 to 150. A shard used its share at once, and then waited for its merge |
| **A checkpoint frees twice the backlog** | **77, from second 30 to 330** | **0.4% in seconds 200 to 300** |

In the two minutes after one of those four nodes died, the others refused 50% of the writes before the fix, with outages of 28 s and 98 MiB. With it, they refused 26%, with 5.6 s and 76 MiB.

**Cost.** In the case, the node makes about 20 checkpoints a second instead of 85, and refuses the writes that those cannot take. The [limit of merged histories](history-manifests-exceed-memory.md) remains.

**Tests.** `TestUrgentCheckpointsDoNotOutrunMerges`, `TestMergeBacklogDelaysNoRecoveryOrRequestedCheckpoint`.
