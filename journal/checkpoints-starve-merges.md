# Checkpoints starve merges

Case `checkpoints-starve-merges`, found by an independent model tester of earlier fixes.

**Symptom.** With 50 to 500 ms of bucket latency, the workload of [an earlier case](history-manifests-exceed-memory.md) again took a 96 MiB node to over 120 MiB.

**Cause.** Nothing limited urgent checkpoints. They used all 48 write connections, so no merge got one. Each also added a run and an interval to a manifest, faster than the bounded number
of merges could have removed them.

**Fix.** Merges exert backpressure. While half of their slots are in use, at most 32 checkpoints run. While the histories have twice their budget and are being merged, at most 8 do.
Checkpoints never stop for this, so merges that hang cannot stop writes.

| Version, one run each | Peak, MiB | Checkpoints of each shard |
|---|---|---|
| Before | 128, and rising | 15 in 93 s |
| Rejected: merges may take a quarter of the connections from checkpoints | 126 | 19, with 1,647 merges in all |
| **Backpressure** | **74** | **14 in 480 s** |
| Backpressure, with `--history-retention 0` | 73 | 18 in 170 s |

**Cost.** A node in that state frees memory more slowly, and refuses more writes with `buffer_full`. In the case, whose memory holds about one write of each shard, a write to all 512 shards takes
30 s instead of 6 s.

**Test.** `TestUrgentCheckpointsDoNotOutrunMerges`. A shard ends with 11 tables instead of 53, or without a history 3 instead of 9.
