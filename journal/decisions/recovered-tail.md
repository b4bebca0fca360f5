# Flushing a recovered tail

## Problem

`qshard-check run lagging-survivor` [failed its 5 s flush check](strict-checks.md#a-new-follower-as-the-only-survivor) with 5.02, 5.31 and 6.2 s.
The late writes were on two silent replicas and on witnesses. The new owner fetched them within milliseconds, but flushed them only after it
had read its gap from the bucket (five rounds of requests) and had its epoch activated (one more).

## Options

| Option | Result |
|---|---|
| Witnesses flush their runs | Not built. A run's base may be only in the followers' memory, so a stream could end in an entry that nothing leads to. Recoveries would also have to seal three more streams |
| The new owner flushes the entries that continue its own log | Not built. If the old owner flushed while the survivor lagged, the runs start beyond the survivor's log |
| **The new owner moves the entries after the durable point into its log** | Chosen. The followers' existing flush then stores them. Hedges and answers carry the durable point, 12 bytes more, so that the log can skip to it |
| The activation overlaps the stream read | Built in `a6042ab`, and reverted; see below |

## Why it is safe

The step follows the choice of the log's end, so the adopted chain has every committed entry. The log's end only rises, the log still
starts at a durable point, and nothing is acknowledged. So the epoch need not be active.

The abstract model of the protocol got the same step, before the activation. 2.3 million random runs with about 3.6 million adoptions had no
violation. A variant that takes a run's base for a durable point failed 4 of 135 runs, and is now the mutation `rule_12_base_counts_as_durable`.
Without the step, `TestScenarioWitnessedWriteIsFlushedDuringStreamRead` loses a write to a power cut 5 s after its acknowledgement.
All 33 mutations of the 13 rules were caught at `6c62e5f`.

## Results

`lagging-survivor` with default flags: 12 nodes, 2,000 writes/s, and bucket requests of 50 to 500 ms. The times are the median and the
maximum until every shard was writable. No completed run lost a write.

| Code | Machine | Trials | Slowed | Newly added | Paused | Oldest unflushed write | Result |
|---|---|---|---|---|---|---|---|
| The flush alone, `2e2027d` | 16 shared cores, load up to 120 | 33 | 1.7, 2.5 s | 3.7, 4.1 s | 1.7, 4.1 s | 3.1 s | Passed |
| With a draft of the early activation | The same, at the same time | 33 | 1.6, 2.8 s | 3.5, **6.4 s** | 1.7, 1.9 s | 3.0 s | **Failed** one trial |
| With the early activation, `6c62e5f` | 8 cores, shared with simulator seeds | 13 | 1.6, 1.6 s | 3.4, 3.7 s | 1.6, 1.7 s | Not measured | Interrupted for the revert |
| The flush alone, `5a60c83` | The same | 100 | 1.5, 2.5 s | 3.8, 4.2 s | 1.5, 3.6 s | 2.6 s | Passed |

In the failed trial, its peers twice suspected a new follower that had no injected fault. The likely cause is the machine's load, but we did not prove that.

| Scenario | `6c62e5f` | `5a60c83` |
|---|---|---|
| `isolated-minority` | 12 trials passed, in at most 8.0 s | 9 passed, in at most 7.3 s |
| `successive-deaths`, 15 nodes, 2,000 writes/s in all | 8 trials passed, in at most 1.7 s | 8 passed, in at most 1.4 s |

## Wrong guesses

- *The adoption can wait for the activation.* After two deaths the epoch is activated only once the log is assembled, so the first version
  never adopted anything.
- *An early activation costs nothing.* It saved 0.2 to 0.4 s at the median. But the controller replaced active epochs that were still
  recovering, and could not move those that then queued for memory. Seed 1000232251 missed P5 by about 1 s.

## Not tried

A stream's bound and its last header could be read at once, which would save one of the five rounds. With every request at 500 ms, a newly
added survivor can still take about 5 s.

## Since witnesses store their overdue entries

The step looked redundant, because no test failed without it. It still covers witnesses that end after the fetch and before their own PUT: the new owner then has the only copy, for as long as it reads the gap.
`TestScenarioFetchedWriteIsFlushedWithoutWitnesses` shows that.
