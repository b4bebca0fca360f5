# Why fixed rates fail below the saturated rate

**Problem.** One node of 8 cores served 130,000 to 148,000 requests a second for a few seconds, but held only 57,000 to 74,000 for 60 s with a p99 under 20 ms.

## Causes

We recorded execution traces, context switches and the latency of each 200 ms on a busy machine, and the stages of slow calls and all collections on a quiet one.

| Cause | Evidence | Change |
|---|---|---|
| **The generator's collections** | At 85,000 to 110,000 a second it marked for 7 to 43 ms in every 2 s, with up to 350 ms of assists. That is 1 to 2% of the time, and so the p99 | Its ballast is a twelfth of the machine's memory. It collects every 10 to 15 s |
| **A request gets more expensive** | 41 to 61 µs within a minute, so short saturated runs overstate the capacity | [Merged rows, admission and a loan](merged-rows.md); [vector instructions](cheap-lookups.md#6-vector-instructions) |
| **The event loop saturates first** | It takes 6.7 to 8.6 µs a request. At 140,000 a second the node fell seconds behind with 5.1 of 8 CPUs busy | Below. This is still the limit |
| A stall makes the loop slower | Once about 900 lookups are pending, which is 8 ms, requests pass through the admission queue. That was a tenth of the loop's profile | A late worker's next batch starts only when it is full, so it no longer uses up the batches of all |
| The node's collections | 10 to 25 ms of marking once a second, with pauses of the loop of 2 to 7 ms | Less garbage: from 220 to 130 MB/s, before the change of the buffer pool. They still came every 1.3 s, since the loan takes free heap |

These changes were not timed apart:

- A read copied the whole row order of a busy account, up to 64 KiB for each write, and 20 to 30 MB/s of garbage. It now copies the rows that its page can reach.
- A worker writes replies once they are 48 KiB. Those of a long iteration were otherwise copied again, as for a client that is behind.
- Idle table buffers are weak references in one list. A `sync.Pool` hid them in the private slots of 15 processors, and new ones were 45 MB/s.
- Names are validated a word at a time.
- The batch delay is a quarter of the round trip. On [separate machines](../measurements/where-the-time-goes.md) 0.5 ms in place of 2 cut the median from 17.9 to 13.2 ms.

## Placing threads did not help

On the busy machine, each thread waited for a CPU for a fifth of its time, and half of the long waits passed while another CPU was idle. **Wrong guess: that this decides the p99.**
The variants took turns of 2 s within holds of 110,000 a second on the quiet machine. The write p99 in ms, in three runs:

| As it is | A CPU for the loop and each worker | Two threads for tables, not four | Both | Time slices of 0.3 ms |
|---|---|---|---|---|
| 31, 36, 18 | 30, 34, 18 | 27, 27, 24 | 25, 23, 26 | 26, 37, 21 |

None is beyond the spread, and none raised the saturated rate, so none was kept. Three times the batch delay saved about an eighth of the CPU time, doubled the median, and did not lower the p99.

## What stands in the way

200,000 a second allow the loop 4 µs a request. Its profile is flat, and mostly misses of the processor's caches: 31% for a write's conditions and its entry, 25% for a read's admission and view,
9% for peers, and the rest for frames, batches and the queue. So it needs less to do, such as admission and views on the workers, or a loop for each group of shards. The workers take 21 to 35 µs,
of which a miss of the block cache is about 4, and a request has 1.6 to 2.2 of those. The [figures](../measurements/fifth-version-figures.md#fixed-rates) have each load.

**Also found:** on `tmpfs`, which refuses reads that may not wait, nearly every miss ran in a task, and a request took 82 µs in place of 49. We inferred the refusal from the profile.
