# Tests under stalls

## The problem

On a fresh virtual machine, a test of 2 s took 44 s, and one of the product's timeouts changed its result. Any process, or the whole
machine, can stall for seconds. To find such tests, a script stopped and resumed a test's processes for 1 to 9 s at random times: all
at once, or each independently.

## What failed

| Test | Cause | Fix |
|---|---|---|
| The checker's, in 3 of 3 runs | A stall counted as unflushed age. The final kill, 5 s after the last write, then made it a loss. | The test subtracts measured stalls. The kill waits for late flushes, which remain timing violations. |
| The checker's, in 2 of 96 further runs | It missed a segment that was stored and trimmed between two of its scans. | The stand-in moves deleted objects to `--trash-dir`, which the checker reads. |
| The packaged proxy | After a stall, a healthy cluster answers 504 and then 429. | Retries with one request ID. |
| Advice for paused nodes; drain; a stale manifest on the status page | A stalled node is awaited too, counts as down, or leaves its shard to an owner with other evidence. | Each accepts that outcome. |

Reading found more that the script did not hit: hedges that change the S3 client's request counts, the transport's timeout for a large
frame, the HTTP API's default timeout, resent writes, and a history retention of 8 s.

## Options for the checker

| Option | Result |
|---|---|
| Ignore timing violations in the test | Rejected: a late flush would pass. |
| Subtract the gaps of over 250 ms between probes of the stand-in | Chosen. No node takes part. A planted flush delay of 5.5 s fails the test, with and without stalls. A stall of one node is not subtracted, since its followers must flush. |
| Pass a missing slot that the stream's bound covers | 2 of 78 runs with scans 2 s apart still failed. The guess that only empty segments are trimmed so soon was wrong: a new owner requests a checkpoint at once. |
| Keep deleted objects until they are read | Chosen. 48 of 48 runs passed with scans 8 s apart. |

## Load

Under the race detector the tests of `internal/bucket/s3store` took 153 s and those of `internal/storage` 210 s, beside the end-to-end
tests. With `-short` they take 18 s and 63 s, and run afterwards. The skipped model runs and seeds still run without the race detector.

## What remains

A stall can still fail a test if it begins within a few milliseconds: during a starting node's greeting of its peers, the deletion of the
bucket probe's objects, or a client's report of its failures. While some node of a cluster is always stalled, no wait for readiness ends.

## Retries hid refusals

With these retries, the tests passed nodes that refused every second write. `clustertest.RefusalMonitor` now reads each node's counters, which also show
the refusals that a client retries. It probes every process each 100 ms. A refusal must fall within 15 s of a fault, or within five times the length of a stall after it.

Wrong guess: that the probes alone notice every fault. A node that gets SIGTERM moves its shards before any probe fails, so the fixture also declares each signal.
