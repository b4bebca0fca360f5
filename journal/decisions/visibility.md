# Metrics and logs that can't stall the event loop

## Problem

One goroutine serves all of a node's shards. A log write to a full pipe would stop them all, and the deterministic core
may use neither locks nor the Prometheus library.

## Metrics

The core keeps plain counters, and a scrape copies them on the loop. The status needs the p99 of the last second, and
alerts need exact counts at 20 ms, 2 s and 15 s.

| Histogram | Verdict |
|---|---|
| The Prometheus client's | Not built: it uses atomics, and gives no quantile in the process |
| Power-of-two buckets, subdivided | Not built: 20 ms and 15 s fall inside buckets, so the alerts would be approximate |
| Two significant decimal digits | Chosen: 730 buckets in 5.8 KB, quantiles within 5%, and every round limit is a bound. `Observe` took 8.1 to 8.2 ns, with no allocation |

Wrong guesses:

- `QshardShardsWaiting` first used only the owners' counts, so as not to depend on a controller. But when all three
  replicas are silent no running node owns the shard, and the rule was blind to the worst case. It now uses both sources.
- The bucket's `BytesIn` was first exported as uploaded. It is counted from the node's side.

## Logs

Records are formatted by the caller into a 1 MiB queue, which a goroutine drains; when it is full they are dropped and
counted. Each message may appear 20 times in 10 s. A token bucket that attaches the suppressed count to the next record
was rejected, because a burst that ends would never be reported; a timer reports it instead. A suppressed record took 453
to 477 ns, with no allocation (`BenchmarkSuppressedRecord`).

## Status page

The page derives rates from the nodes' cumulative counts, so nodes keep no history. Counts restart with each incarnation
and are zero until a node reports to a new controller. The page therefore subtracts per incarnation and skips nodes
without figures; subtracting cluster totals would plot a negative rate at each death and a spike at each election.

The unflushed age is a sawtooth with a period of about 1 s, sampled once a second, so its plot drifts slowly between
about 0.5 and 1.5 s. That is aliasing. An overdue flush lasts over 5 s, so it can't fall between two samples.
