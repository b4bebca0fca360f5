# Scheduling bucket requests

## Problem

Sixty nodes share one rate limit that none of them knows. At 300 writes a second, flushes need up to 130 and have a deadline, while
checkpoints and compaction would take all that they can get. Yet a cold start should use all of 5,500 reads a second, and an outage
should leave no lasting limit.

Figures come from `internal/bucket/s3store/scheduler_test.go`, which runs the real scheduler under virtual time against a model bucket (50 to
500 ms, a burst of one second, a 503 in 50 ms). Jitter is not seeded; each row is one run unless it gives a range.

## Rate limit

Map and flush requests bypass the limit and retry promptly, but their 503s lower it for everything else. The options differ in how the
limit grows after a 503. Load: 60 nodes, 130 flushes a second, 32 other writers a node, a limit of 300.

| Growth | 503s a second | Flush p99 | Flush max |
|---|---|---|---|
| No limit, only priorities and retries | 37,681 | 1.86 s | 4.27 s |
| Doubling every 275 ms, with the square-root term at gain 3 | 269 | 0.93 s | 2.41 s |
| 2^(t³), doubling time 1.1 s | 118 | 0.60 s | 1.43 s |
| The same, plus 3·√rate·t | 163 | 0.67 s | 1.57 s |
| The same, plus 6·√rate·t | 216 | 0.82 s | 1.86 s |
| **2^(t³), doubling time 0.9 s** (three runs) | 132 to 139 | 0.61 to 0.64 s | 1.0 to 1.46 s |

Every option kept the bucket full. The cubic exponent is flat where the cluster sits in a steady state and steep after an outage: from
2 requests a second, a node is back at its full 230 in about 2 s. The doubling time went from 1.1 to 0.9 s to get that, from up to 2.5 s.

Through real sockets, the SDK and the stand-in (60 Stores in one process for 15 s, the same flush rate with 200 KiB each, saturating
writers and readers, limits of 300 and 500), all 1,851 flushes succeeded: p50 0.32 s, p99 1.03 s, max 1.76 s. That process had two
cores, and the bucket accepted 4,788 PUTs.

## Fairness

Wrong guess: that a node which sends more gets more 503s, and that this evens out the shares. The 503s come in episodes that hit
everyone, and a multiplicative rule then preserves the ratios. In a 15 s cold start of 60 nodes:

| Square-root gain | Requests a node | Accepted a second |
|---|---|---|
| 0 | 386 to 2,561 | 5,569 |
| 3 | 330 to 2,497 | 5,568 |
| 6 | 729 to 2,282 | 5,553 |
| 6, final parameters (three runs) | 464 to 2,574 | 5,529 to 5,549 |

The term helps only modestly and costs flush latency, so the read class has it and the write class does not. Shares under permanent
saturation still differ by a factor of 3 to 5. The bucket stays full, so a slow node speeds up as others finish. The test's bound
on starvation began as an eighth of the busiest node's count; the first design failed it, and it was loosened to a tenth of an equal share.
The final design meets the first bound (a ratio of 0.17 at worst in 40 runs), so it is restored. Six nodes reach 5,420 to 5,450 a second, and one alone 1,859, which is its 512
requests in flight.

## Priorities across nodes

Ten nodes with only user reads competed with ten that had only background work, at a limit of 500.

| Option | Reads | Background |
|---|---|---|
| A background request costs four tokens | 8,739 | 6,603 |
| **A second limit for compaction and background, with four times the doubling time** (three runs) | 12,711 to 13,179 | 2,163 to 2,641 |

Weights failed because the steep growth undoes any constant factor within half a second. The price of the second limit is that
background work needs about 8 s to regain its full rate after 503s.

## Timeouts and hedges

All thresholds refer to the time without progress, not to the whole request, so one figure suits a manifest and a large table, and a
congested link causes neither hedges nor timeouts. Only answered attempts leave a latency sample; otherwise an outage of hung requests
would raise the thresholds for the time after it.

A budget of 3% cannot protect a flush by itself, since a node flushes about once a second and a few hangs would exhaust it. So map, flush
and recovery requests get another attempt every 2 s (or 1.25 times the tail) outside the budget.

| Case, one flush a second | Result |
|---|---|
| PUTs jump to 2 s | 3 hedges in the first 20 s, none in the next 60 s |
| PUTs jump to 4 s | 7 hedges in the first 20 s, none in the next 60 s |
| 1% of PUTs hang, for an hour | 25 hedges; the slowest flush took 1.04 s |
| All PUTs hang for 1 to 30 s | The flush ends within 2.5 s of the outage's end |

A hedge that gets 412 waits for the first attempt, which probably caused it, but only for one tail latency: that attempt's response
may be lost, and the caller resolves a 412 by reading the object back anyway.

The forced hedge delay was first twice the tail. After a spell of 2 s PUTs that is 4 s, and writes resumed 4.4 to 4.9 s after a
hanging bucket returned, against a limit of 5 s. It is now 1.25 times the tail.

## Dead connections

Against a store that speaks HTTP/2, a silent connection caused 45 s of refusals, because every hedge shared it. Health-check pings would
shorten that; HTTP/1.1 removes it, and S3 itself speaks nothing else. That alone was not enough: with 32 dead connections in the pool, each hedge took
the next one, and a flush timed out after 8 s. A hedge of an urgent request now closes the idle connections first, and succeeds.

## Retries during an outage

Every pending segment and checkpoint retried by itself. A longer backoff would cut the rate and lengthen the recovery by as much. A circuit
breaker keeps one probe every 0.5 s and releases everything at its first success. Means of 40 outages of 30 s in the model, with five flushes and
five checkpoints pending on a node that normally makes one request a second:

| Outage | Requests a second, before | After | Until all flushes are stored, before | After |
|---|---|---|---|---|
| 500 | 15.2 | 2.4 | 0.89 s | 0.98 s |
| 503 | 26.6 | 2.5 | 0.53 s | 0.98 s |
| Hang | 3.2 | 2.3 | 2.07 s | 1.96 s |

The price is that the probe's PUT precedes the others. Leaving the 503s of checkpoints to the rate limit, whose floor is 2 a second, gave 4.2.

On six real nodes at 600 writes a second, on a busy machine, with one outage of 20 s of each kind. The normal rate was 6.3 requests a second before and 6.1 after:

| Outage | Requests a second, `4fab224` | After | Until 30 accounts accept writes, `4fab224` | After |
|---|---|---|---|---|
| 500 | 89 | 14.6 | 1.6 s | 1.7 s |
| 503 | 317 | 15.1 | 1.1 s | 1.7 s |
| Hang | 31 | 13.5 | 2.6 s | 2.7 s |

Both tables are for a breaker that opens after three failures. That was too few: on a bucket that throttles a third of the requests, one flush took 3.4 s
and failed the scheduler's test. With eight, the slowest in 20 runs took 1.7 s, and the model's outages cost 2.7, 2.8 and 2.4 requests a second.
Six real nodes then made 16.0, 16.3 and 15.9 requests a second, and recovered in 1.7, 1.7 and 2.6 s.
