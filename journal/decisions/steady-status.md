# Steady status, and the packaged proxy

## Status under a slow bucket

With constant 2 s PUTs, an idle cluster's advice on stopping a node reversed 14 times in 45 s. An answer confirmed the bucket for 4 s, and the next probe
began after 2 s or at the next request, so it always ended too late. With 6 s PUTs status once said "Healthy", and GET latency was not measured.
A simulator scenario with two methods, two latencies and polls 0.2 to 15 s apart failed in all 16 cases.

| Option | Verdict |
|---|---|
| A longer fixed lifetime | It delays the report of a bucket that hangs |
| Hysteresis on `ready` | It hides the cause, and is wrong for as long as it holds. A [least duration of the problem](../bugs/advice-returns-at-fault-onset.md) came later |
| A confirmation lasts 4 s plus its own latency | Chosen. That is when the next answer is due |
| Probing all the time | An idle cluster would pay for 1.3 million PUTs a month |
| Probing by itself for 90 s after a request, only while a probe is slower than a request can wait | Chosen. The answer no longer depends on the polling interval. With 5 minutes, the simulator's check that an idle cluster leaves the bucket alone failed |

A probe's waiting time counts as latency before it ends. Only map and flush requests are measured, since others may have queued in the node.
On real nodes the advice was then steady for 45 s of each fault, but reversed 6 times after slow GETs had ended: old probes kept returning between new
ones. The scenario had looked only 12 s later. An overtaken request is now ignored.

A fault lingered for a minute because a failed trim of the log stayed in status until the next one. A failed trim or sweep is now repeated after 4 s.

## nginx

The free nginx has no active health checks, so it cannot use `/readyz/node`.

| Problem | Option | Verdict |
|---|---|---|
| A starting node answers 503 | `proxy_next_upstream http_503` | One unavailable shard gives 503 on every node, and nginx would mark them all as failed |
| | The node holds a request until it has started | Chosen. It helps behind any proxy |
| A paused node hangs requests | A 6 s timeout and the next node, for reads and for writes with a key | Chosen, with `least_conn`. Long polls keep the long timeout |
| A stopped node refuses a write without a key | `proxy_next_upstream error` | nginx takes PUT and DELETE for idempotent, and repeats them after sending too |
| | Repeat it only if `$upstream_connect_time` shows no connection | Chosen |

A write without a key that was sent to a node before it hung still gets 502. Only its caller can know whether to repeat it.
