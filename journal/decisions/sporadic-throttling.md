# 503s that a lower rate does not avoid

## Problem

Each 503 cut a node's [request rate](bucket-scheduler.md) to 0.6 of what the bucket had accepted. If a store refuses a random 10% at any rate, the limit
settles where one 503 arrives for each doubling time: about 20 requests a second. A recovery needs one GET for each second of log, so shards whose three
replicas had crashed stayed down for 26 to 56 s. The same share of 500s did no harm.

One node cannot tell this from a real limit by lowering its rate. Sixty nodes that share 500 requests a second each see about 20% of 503s at 8 a second, and one node's
decrease does not change that. Only an increase is a test, and a real limit answers it only if several nodes try at about the same time.

## Options

All figures are from the model in `scheduler_test.go` and `sporadic_test.go`, single runs unless they give a range. "Sporadic" is the rate that 64 workers reach with 10% of 503s, of 230 without.
A recovery is measured over its first 5 s. The other columns are 503s a second under a real limit that 60 recovering nodes share. Every option kept the bucket full. The tests
allow half of the limit, and require an eighth of the busiest node's count for every node.

| Option | Sporadic: recovery | Reads | Limit 5,500 | Limit 500 | Slowest node against busiest |
|---|---|---|---|---|---|
| Every 503 cuts | 26 to 39 | 19 | 283 to 318 | 130 | 0.22 to 0.40 |
| Tolerate twice the ratio seen just after a cut, and 20% for recoveries | 235 | 204 | 3,297 | not run | 0.18 |
| Tolerate 15% for recoveries only | 205 | 21 | 1,026 | 175 | 0.07 |
| Trials that tolerate up to 40% | 87 | 218 | 283 | 263 | 0.16 |
| Trials up to 20%, and a floor of up to 400 from a mean over 64 requests | 215 | 207 | 966 | 191 | 0.05 |
| The same with a mean over 1 s, and never under 8 a second | 183 to 218 | 201 to 225 | 1,000 | 420 | 0 |
| **Trials up to 20%, a floor of up to 200, and half more of the fairness term** | 168 to 188 | 225 | 756 to 852 | 197 to 228 | 0.16 to 0.37 in 39 runs |

- Wrong guess: that the ratio just after a cut measures the noise. A tolerance desynchronizes the nodes' cuts, which raises that ratio, which raises the tolerance. Flushes' p99 went from 0.63 to 1.3 s.
- A fixed tolerance lets the fast nodes keep their share, because nothing cuts them any more.
- Counting a request at its response overstates the ratio, since a 503 takes 50 ms and a success 275. Requests are counted when they are sent.
- A constant floor made the model's nodes periodic, and some never got a token.
- With equal tolerances, background work took a third of the bucket from other nodes' reads. It now tolerates 15%, after 24 errors.

## Decision

A **trial** begins after five 503s at a ratio under 20%, and no 503 cuts the rate during it. It ends when the ratio rises above that, and the next needs four times as many errors.
A recovery cannot wait for a trial, so it also has a **floor**, which falls with the square of the ratio and is 0 at a third.

The price is 1.7 to 2.7 times the 503s while many nodes recover under a real limit. Above 20% of sporadic 503s the limit still applies: at 20%, a recovery gets about 35 requests
a second, and reads 20. That ratio is what a crowded real limit looks like, so tolerating more would stop respecting one.

On real processes with 10% of 503s and a log of 180 s, the longest outage was 10.8 s, on a machine with a load of twice its cores.
In `qshard-check run bucket-flood`, 4.7 to 7.3% of the GETs were throttled, against 4.1 to 4.7% before, and the bucket served as many.
