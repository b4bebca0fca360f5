# Overload in the client

## Problem

Three nodes shared two cores, which carry about 200,000 writes/s of 250 B. After 5 s at 900,000/s the load returned to 50,000/s, and
5 s later the median latency was still 4.5 s. Nearly all of that queue was in the client, which holds up to 256 MiB for each node,
so no admission rule on a node could see it.

## Options

| Option | Outcome |
|---|---|
| The node refuses | Not enough alone. It must read and answer each refused call, and the queue before it remains |
| A fixed number of calls in flight | Not built. It must fit 1 MiB values, cold reads and distant nodes at once |
| **What the node answered in the last 100 ms, once that has been exceeded for 0.4 s** | With 600,000/s for 5 s, the median was 2 to 4 ms one second later, in two runs on a busy machine |

Reads and writes have separate windows, since a read can wait for the bucket without loading the node. Without `FailFastWhenFull`
the excess waits on the client, and new calls pass it. One waiting call is sent for every eight answers, or a closed loop of many
callers would starve them.

## Wrong guesses

- "An account may use as much as is still free" should have protected light accounts from a flooding one. But the first 0.4 s
  are unlimited, so nothing was free for a second: a model refused 1,850 of their 20,000 calls. Admitting accounts with under a
  quarter of the largest share left 437, and letting that share decay slowly left none.
- The backlog of a failover looks like overload. On 60 machines at 180,000 writes/s, 3,727 writes were refused while the hottest
  shard's backlog drained. For 5 s after such calls arrive, the window now defers, up to four times their size.
  Without that bound, the few calls that wait for a new client's routes turned refusals off.

## Measurements

The same three nodes on two cores of a quiet machine, with 5 s of overload from `qshard bench`, in three runs. The host took CPU time from
the first run's virtual machine.

| Offered, 1,000/s | Acknowledged, 1,000/s | p99 before the overload, ms | p99 2 s after it, ms |
|---|---|---|---|
| Go client, 200 | 127, 200, 200 | 0.8, 1.2, 0.8 | 7.6, 4.8, 4.8 |
| Go client, 280 | 77, 254, 205 | 8.2, 1.8, 4.2 | 32, 8.7, 8.1 |
| Go client, 750 | 209, 178, 229 | 13, 8.5, 3.7 | 18, 10, 12 |
| HTTP to owners, 25 | 23, 25, 25 | 4.2, 1.6, 1.9 | 3.7, 1.8, 1.9 |
| HTTP to owners, 60 | 21, 25, 24 | 4.8, 1.7, 1.7 | 2.5, 1.8, 1.6 |

The Go client's goodput at three times the best rate is 70% to 90% of it, which misses the target of 90%. A run's rows shared
one cluster, whose checkpoints share the two cores, and the client's refusals were not told from the nodes'.

Over HTTP the excess waited 250 ms for one of the generator's connections and was then not sent. A node that is short of CPU
reads its sockets more slowly instead of refusing, since parsing and answering is most of a request's cost. So an HTTP caller
needs a bounded pool.

## A window that knows the commit time

One account got half of 100 ms of answers. Once commits took over 50 ms, its rate therefore fell in every interval, whatever the node's capacity
([the storm](admission.md#a-window-for-links-and-processors)). One call in eight of a full window now asks for its timing, and the window adds the mean wait for followers and the bucket, up to 250 ms.
A failover's backlog goes before new calls, each counter tracks its heaviest account apart, refusals do not count as answers, and a congestion outlasts a pause of the node.

Wrong guesses, each found by a run at 900,000 writes/s:

- **Add twice the commit time**, since a hot account gets half. A uniform overload slows the followers itself, and its admitted calls waited 800 ms. With the time counted once they wait about 200.
- **Bound a backlog by its age instead of its size.** That repeated the mistake above: a new client's first calls turned refusals off, and calls waited for 12 s.

Capacity is the hard part of measuring goodput. On one cluster, the CPU for a write rose from 7 to 20 µs within a minute at any offered rate, probably as request IDs filled the
memory. On new clusters in turn it drifted from 7 to 14 µs with the host. So the last three pairs ran at the same time, on two cores each. Thousands of writes a second, from 2 s into an overload of 6 s:

| | At 350,000 offered | At 900,000 to 1,000,000 | Ratio |
|---|---|---|---|
| In turn | 330, 184, 160 | 232, 166, 118 | 0.70, 0.91, 0.74 |
| At the same time | 210, 248, 137 | 229, 184, 236 | 1.09, 0.74, 1.72 |
| HTTP, at the same time, at 28,000 and 70,000 | 22.9, 16.1, 16.8 | 19.7, 17.1, 16.5 | 0.86, 1.06, 0.98 |

The sums give 92% for the Go client and 95% for HTTP, but single pairs are too noisy to prove 90%. In the simultaneous runs the last failure came at most 1.6 s after the load. From 2 s on, the worst p99 of any 100 ms was 17 to 35 ms after
the larger overload, 11 to 66 ms after the smaller one, and 5 to 14 ms over HTTP.

HTTP refusals cannot be immediate at three times the capacity. Nodes that refuse nearly everything (`--buffer-limit 64KiB`) answered 33,000 requests a second on the two cores that
serve 22,000, so 66,000 cannot even be refused.
