# Overload that hurts only its cause

## Problem

Admission limited an account to as much as was free of the buffer and the memtables. That stops one flood, but with 2 s PUTs
nothing drains for about 7 s, each flooding account's usage decays meanwhile, and together they take the rest. Reads had no limit
by account at all, and accounts shared 4,096 counters, so one could be refused for another's load.

## Choice

Each resource sets a share, and an account is refused while its recent usage exceeds one.

- **Buffer and memtables** keep a reserve, of which an account gets a sixteenth of what is left. The memtables' reserve lies above
  their limit, and followers' logs make room for it. Below the limit it would be in use all the time, because checkpoints
  keep memtables seven eighths full.
- **Links and processors** have no count of free bytes. They first had a share too, which fell by 15% in each 50 ms while a shard's replies were slow.
  That starved hot accounts, and [a window](#a-window-for-links-and-processors) replaced it.
- **Usage** is in a set-associative table of 1,024 named accounts, which also serves `qshard top`.

## Measured

Six nodes with `--processors 2` on one machine that was busy with other work. The other accounts write 3,000 records of 1 KiB a second, uniformly.

Twelve accounts offer 1,000 values of 64 KiB a second for 35 s, with PUTs of 2 s and `--memory-limit 256MiB`. Each row adds to the one before.

| Version | Other accounts' writes refused, of 105,000 | Their p99, ms | Flood's writes accepted |
|---|---|---|---|
| `4fab224` | 10,385 | | 9,549 |
| The reserves | 65, 6 | 9.2, 0.8 | 9,148, 8,082 |
| An account needs heap for what it has just written | 0, 7 | 1.0, 1.0 | 8,110, 8,148 |
| For eight times that, up to an eighth of the buffer | 0, 0 | 4.9, 4.9 | 8,108, 8,103 |

One account offers 200,000 lists of 50 KiB a second for 14 s, with `--memory-limit 512MiB`.

| Version | Other accounts' write p99, ms | p99.9, ms | Flood's reads served a second |
|---|---|---|---|
| `4fab224` | 11, 10 | 530, 391 | 5,200, 7,000 |
| The share from queueing delay | 802 | 987 | 6,700 |
| And at most 2 MiB of a shard's results waiting | 15, 13 | 26, 22 | 12,100, 12,600 |

## Wrong guesses

- A delay 5 ms above the idle one is a queue. That held the model's p99 under 20 ms. But on 60 separate machines at 180,000 writes/s, round trips grow
  smoothly with a node's traffic, from about 4 to 10 ms. The hottest accounts were refused for as long as the load lasted, and 3% of all writes
  failed, where `4fab224` failed none. The tables above were measured with that threshold.
- Delay is a sufficient signal. One read from a socket holds thousands of queries, and their results are copied before any delay is measured.
- A share should recover quickly. Steps that grew from the first window on overshot, and gave the model a p99 of 33 ms.
- Two runs of `qshard bench` are independent. They name accounts alike, so the flooding accounts were also the hottest of the other run.

## A window for links and processors

On [60 machines](../measurements/separate-machines.md), hot accounts waited for 6 to 48 s in storms. We reproduced that with nine nodes in network namespaces, each
behind `tc tbf` at 400 Mbit/s with a queue of 50 ms, under BBR. The load is 18,000 uniform writes/s of 1 KiB and 9,000 to one account, for 45 s. That account's
owner is cut off for 14 s. A write leaves its node four times, to two followers, the log and a table, so the successor's link cannot carry all of it.

| Version, each adding to the one before | Longest outage | Hot writes failed, of 405,000 | Others failed | Others' p99 |
|---|---|---|---|---|
| The share from queueing delay | 40.8, 40.8 s | 52,000, 56,000 | 0, 1,150 | 1,280, 1,020 ms |
| A window on the node (causes 1 and 2) | 20.0, 21.7 s | 88,000, 117,000 | 1,198, 2,018 | 209, 262 ms |
| Causes 3 to 5 | 8.1 s; 16.9 on a machine with a load of 146 | 93,000; 182,000 | 0; 393 | 174; 2,680 ms |
| Queues by connection, and a client's window that outlasts pauses | 3.9, 3.1, 5.6 s | 94,000, 89,000, 109,000 | 0, 0, 1,824 | 162, 128, 152 ms |
| Cause 6 | 2.9, 4.4, 3.5 s | 99,000, 102,000, 92,000 | 0, 0, 0 | 122, 138, 140 ms |

More hot writes fail than at first, because the excess is refused at once. The share served it up to 20 s late, also after the load had ended.

There were six causes.

1. **The share followed a delay that the account did not cause.** Uploads, hedges and backfill keep a queue on a successor's link, and the share fell for as long
   as that lasted. A window asks another question: how much in flight is useful? It is the shard's rate times twice its base delay plus 5 ms, as in BBR. The base
   delay is measured by draining the heavy accounts' requests, so it contains everything that they cannot remove.
2. **A refusal has no order.** A retry resent its payload and competed with new writes, so some lost until their timeout. The excess now waits on the node, by connection and shard.
3. **Tables took the link from the log**, since TCP divides a link by connections. An unflushed write reached 4 s, and the node refused every account.
   Tables now yield to a flush that has been sending for 750 ms.
4. **The client's window** held a hot account to 50 ms of answers, and let new calls pass a failover's backlog; see [the client](client-overload.md#a-window-that-knows-the-commit-time).
5. **One account in 64 shared the hot one's counter** in that window.
6. **A takeover was hedged.** The new follower needs the unflushed entries, and so looks late. Three witnesses then got them too: 100 MB in 4 s, while the flush reached 4.35 s.
   Followers now get time to catch up first, and hedges took 26 to 42 MB in the same 4 s.

The 33,000 failed reads on 60 machines were not reproduced. The fourth cause would give them at that run's latencies, but so would one slow generator. `qshard bench` now counts failures by cause.

In the model of one link, `TestFloodGetsMostOfLinkAndLeavesShortQueue`, another account's p99 fell from 50 to 13 ms, and the flood gets 97% instead of 95%. On six nodes,
beside 3,000 uniform writes/s, none of which failed:

| Flood | Served | Other accounts' p99, ms |
|---|---|---|
| The twelve importers above, for 25 s | 6,927 writes | 1.1 |
| 200,000 lists a second, as above | 16,400 a second; 79,000 timed out instead of being refused at once | 12 |
| 20,000 a second on 1 Gbit/s, refused once their connection is behind | 2,900 a second; 129,000 timed out | 17 |
| They wait for their connection | 2,400; 79,000 timed out | 6.8 |
| And refusals do not widen the client's window | 2,400, which is 96% of the link; none timed out | 6.1 |
| 64 MB/s of 64 KiB values on 1 Gbit/s | 30 MB/s, of a roofline of 31 | 60, 50, 50 |

All rows have acknowledgements ahead of large replies, whose gain was not measured apart: the kernel takes 128 KiB of unsent bytes (`TCP_NOTSENT_LOWAT`), and larger replies wait in a queue of their own.

**The last row misses 20 ms.** `ss` showed up to eight busy connections with about 126 KB in flight each, and up to 1.3 MB, or 10 ms, in the link's queue. Half of them are uploads, which the
window does not govern. We infer that an append crosses that queue about three times: behind its connection's unsent bytes, behind those in flight, and itself. Two attempts gained nothing beyond the noise, and were dropped:

| Attempt | Other accounts' p99, ms |
|---|---|
| Shrink the window at once by the last request's delay | 66, 36 |
| And stop a paced shard at 64 KiB of a link's backlog, so that other shards pass it | 51, 67 |

It would take a shaper for all of a node's traffic, below a link rate that the node does not know.

### Wrong guesses

- A drain every 250 ms is cheap. With a base delay of 150 ms the model's backlog grew for good. Drains are now eight base delays apart.
- The base delay should decay while it is not measured. That caused a needless drain about every 10 s. It now decays only when a request was faster.
- A read for a connection that is behind should be refused. Refused reads were retried until their timeout, whereas waiting ones fill the client's window, which refuses at once.
