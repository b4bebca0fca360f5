# Checkpoints starve merges

Case `checkpoints-starve-merges`, found by an independent model tester of earlier fixes. **It is open.**

**Symptom.** With 50 to 500 ms of bucket latency, the workload of [an earlier case](history-manifests-exceed-memory.md) again took a 96 MiB node to over 120 MiB.

**Cause.** Nothing limited urgent checkpoints. They used all 48 write connections, so no merge got one. Each also added a run and an interval to a manifest, faster than the bounded number
of merges could have removed them.

**A fix that was undone.** Merges exerted backpressure. While half of their slots were in use, at most 32 checkpoints ran. While the histories had twice their budget and were being merged, at most 8 did.

| Version, one run each | Peak, MiB | Checkpoints of each shard |
|---|---|---|
| Before | 128, and rising | 15 in 93 s |
| Rejected: merges may take a quarter of the connections from checkpoints | 126 | 19, with 1,647 merges in all |
| Backpressure | 74 | 14 in 480 s |
| Backpressure, with `--history-retention 0` | 73 | 18 in 170 s |

An independent model tester of that fix found two worse bugs, with ordinary names on the same nodes. In `paced-checkpoints-refuse-writes`, 88% of 1,000 writes a second were refused, against none before.
In `paced-checkpoints-starve-erasures`, up to 22% of the deleted accounts outlasted `--erasure-delay`, because the waiting checkpoints had no order.

**Not tried.** A queue in order of waiting time, with more merges at once instead of fewer checkpoints.

**Test.** `TestUrgentCheckpointsDoNotOutrunMerges` is expected to fail.
