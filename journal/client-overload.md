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
