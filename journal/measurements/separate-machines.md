# Hedging, restarts and aged reads on 60 machines

One machine cannot show what a jittery network and unequal processors do to hedges, admission and moves. These runs used 60 nodes of 4 vCPUs
with default flags, in six racks on three feeds, with the stand-in on 15 to 17 more machines and 12 or 20 generators. The network is tunnelled
in user space on the same vCPUs, and processors differ by up to a factor of two. A latency is the median over the generators. Values have 1 KiB, and
accounts follow Zipf 0.99, so the hottest takes 5% of the writes. No run gave a wrong answer.

## Admission refused the spike

At `b0f132a`, five storms made no shard wait, yet 3% of all writes failed for minutes. Admission took a delay of 5 ms above a shard's base for a
standing queue. Here the round trip grows smoothly with a node's traffic, so that held far below capacity, and the hottest accounts got half of their rate.
Loopback and the simulator had not shown it. With an onset of 100 ms ([admission](../decisions/admission.md)) the refusals ended. In the next storm 3,727
writes were refused by the client's new overload window, which took a failover's backlog for overload; it now defers that backlog.

## Twenty storms

`92ecf50`, 180,000 writes/s on 140 GB of aged data. Every 28 s, five random nodes were cut off from all else for 18 s. So each storm began while the
previous one's nodes were still taking their shards back.

- In 15 storms, 19 to 112 shards lost their owner and one follower, 800 in all. None of those waited.
- In one storm, 23 shards had all three replicas among the five. Status showed 17 waiting and 7 recovering after 11 s. They served when the nodes returned.
- A second load of 8,000 uniform writes/s covered the last 13 storms. Its longest write in a storm took 1.5 to 2.4 s, except in that one.
- **The Zipf load did worse.** Its longest wait was 2.0 to 4.3 s in 12 storms, but 5.7, 5.9, 11, 30, 31, 34 and 48 s in seven others, besides the storm with waiting shards.
  In all, 50,474 of 101 million writes failed. In those storms a node's median commit took 20 to 96 ms, and `top` showed a hot account being refused.
  I infer that a slow machine with a hot account and a substitute's extra shards was saturated, and shed that account. I did not isolate it.
  Nothing moves a hot shard off such a node within a minute, and a refused write competes with newer ones until its timeout.

I added the uniform load only after the third storm's figure: `max_outage_ms` cannot tell a shard that is down from an account that is shed.

## In-sync against quorum

`2ff3ae9`, a new cluster for each run of 10 s, alternating.

| Writes/s | In-sync p50; p99, ms | Quorum p50; p99, ms | Hedged bytes |
|---|---|---|---|
| 60,000 | 4.8, 5.5, 5.6; 13.6, 18.1, 19.3 | 3.9, 4.3, 4.4; 14.0, 14.3, 21.6 | 3.0 to 3.9% |
| 180,000 | 7.4, 8.3, 7.8; 22.1, 27.4, 24.6 | 5.2, 5.9, 5.9; 18.4, 21.0, 29.9 | 3.4 to 3.6% |

The medians of the p99 differ by 1.27 and 1.17, against an aim of 1.1, and the hosts' drift is as large. In-sync waits for the slower of two round trips,
and a hedge costs a further one, so only far more hedging would close the gap. A node used 205 to 208 µs of CPU for a write at 60,000/s and 103 at 180,000/s.
The cluster made 62 and 67 to 69 write-class requests a second, before most checkpoints were due. In the storms that rose to 117 to 173.

## Aged reads

`92ecf50`, 20 million accounts and 140 GB, two reads for each write, 40 s a phase, from a start with empty disks.

| Phase | Read p99 | Write p99 | GETs for 100 reads | Write-class requests/s |
|---|---|---|---|---|
| The first 40 s at 60,000 writes/s | 36 ms | 33 ms | 0.40 | 59 |
| The next 40 s | 31 ms | 29 ms | 0.41 | 61 |
| 180,000 writes/s | 69 ms | 63 ms | 0.35 | 77 |
| The same on uniform accounts | 90 ms | 82 ms | 0.29 | 91 |

At the Zipf spike one generator of 20, presumably that of the hottest account, had 33,192 failed reads and a write p99 of 8.3 s.

## Planned changes, and the change stream

60,000 writes/s on that cluster, one run each. No request failed.

| | Write p99 | Longest write | |
|---|---|---|---|
| Quiet | 17.1 ms | 174 ms | |
| Three consumers of all changes | 17.8 ms | 225 ms | Changes arrived 1.6 to 1.9 s after their commit at p99 |
| A drain | 22.9 ms | 348 ms | 7.0 s; no shard under-replicated in 36 samples |
| Restarts of eight nodes in turn | 26.4 ms | 486 ms | Of seven timed, a stop took 4.8 to 7.5 s, and a start 5.1 to 10.0 s to `/readyz` |
| Growth from 48 nodes (`2ff3ae9`, a new cluster) | 15.1 ms | 351 ms | No shard under-replicated in 32 samples |

- Before backfill preferred the shards that a node is to own, a start took 6.5 to 29 s, though with longer logs.
- GETs rose from 9 to 241 a second while the consumers ran. I did not establish whether those were theirs, or the audits of manifests.
- The quiet run before the growth had a stall of 1.4 s. I was deleting the earlier runs' objects from the stand-in's disks at that time, which may be the cause.

## A second series on 60 machines

`c65dea1`, with TLS and 16 generators. The policies and the growth used new clusters, and the rest the cluster of the [promise check](promise-check.md)'s run G, with default flags.
Runs lasted only 5 to 12 s, or 48 s for the restarts and 22 s for the growth. `netfloor` forwards each write to two followers, awaits one, and has no TLS. No run gave a wrong answer.

| Writes/s | In-sync p99, ms | Quorum | `netfloor` | Medians against quorum (aim 1.1); `netfloor` (aim 1.15) |
|---|---|---|---|---|
| 60,000 | 17.3, 15.8, 15.8 | 108, 14.0, 12.9 | 16.8, 12.4, 15.1 | 1.13; 1.05 |
| 180,000 | 23.5, 23.5, 21.4 | 23.1, 18.5, 19.6 | 17.5, 18.7, 16.4 | 1.20; 1.34 |

Hedges added 3.0%. Short runs understate the tail: in 400 s at 188,000 writes/s on the older cluster, the p99 of each 20 s was 24 to 42 ms, and once 406 ms, and the client refused 2,657 writes.

| At 180,000 writes/s | Result | Aim |
|---|---|---|
| Two reads each, 250 B; all but the ten hottest accounts | Write p99 62 and 66 ms, with no failure; 11 ms is the generators' own p99 | Twice `netfloor`'s 18 ms |
| The same with 1 KiB | 855 ms. Only the hottest were refused, and `top` named the first | The hottest are refused first |
| HTTP to the owners | 9% of the writes failed, nearly all at the generators' in-flight limit. 328 and 341 µs a write | Twice the Go client's 24 ms and 115 µs |
| HTTP to any node | A median of 4 s, of which the generators took most | The same |
| One consumer machine with eight partitions | Delay p99 4.0 s | Keeping up |

At 60,000 writes/s, HTTP to the owners had a p99 of 24 ms at 583 µs. One machine caught up at 290,000 changes/s, against an aim of 300,000.

| At 60,000 writes/s; no request failed | Write p99, ms | Longest write, ms | |
|---|---|---|---|
| Quiet | 22.3, 21.4, 21.3 | 135, 106, 100 | |
| Three consumers of all changes | 21.7, 25.4 | 80, 81 | Delay p99 1.6 to 1.8 s; 22 GETs and 72 write-class requests a second |
| Three restarts and a fourth stop, beside an audit | 20.7 | 242 | 6.6 to 8.9 s to `/readyz`; no shard under-replicated in 121 samples |
| A drain | 21.5 | 85 | 6 s; none in 31 |
| Growth from 48 nodes | 16.2, from 14.6 | 71 | None in 87 |

### Ten storms

Every 20 s, five random nodes were cut off for 9 s, at 188,000 writes/s. Ten ran instead of twenty. 229 shards lost their owner and a follower, and no shard waited.

| Storm | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|---|---|---|---|---|---|---|---|---|---|
| Longest wait without the ten hottest accounts, s | 9.9 | 5.8 | 4.8 | 2.2 | 7.3 | 2.1 | 2.1 | 1.7 | 2.0 | 3.6 |

Three missed the aim of 5 s. The first began 36 s after a power cut's restart, the fifth included the controller, and eight consumers were catching up throughout. In the second, a hottest
account's outage was 15.2 s. The client refused 117,696 writes in all, of which 161 were to other accounts. [Slow storms](../decisions/storms.md) has the causes.

## An hour on aged data

`3cde870`, default flags and TLS. 20 nodes instead of 60, each with its full share: 667,000 accounts, 68 shards, 92 GETs and 1,000 writes a second. The data began at 94 GB, and the
promise check's recorders added 7% of writes and one consumer. One generator of six was lost after about 40 minutes, so the later rows may have had only five sixths of the load.
Percentiles are over all requests of the other five. None failed.

| Phase | Write p99, ms | Read p99, ms | Write-class requests/s | GETs/s |
|---|---|---|---|---|
| Minutes 12 to 32 | 24.7 | 26.1 | 27.3 | 160 |
| Three consumers, on the generators' machines; delay p99 1.5 s | 27.9 | 29.3 | 29.6 | 155 |
| The spike | 56 | 61 | 30.7 | 340 |
| The spike on uniform accounts | 185 | 440 | 28.8 | 336 |
| Five of the 20 die; each 10 s | 1,802, 598, 155, 30 | 5,800, 3,572, 264, 31 | 26 to 39 | up to 1,679 |
| A rolling restart of all, in 5 minutes | 54 | 89 | 37.9 | 194 |
| A drain | 22.8 | 24.3 | 35.2 | 275 |
| The whole hour | 47 | 59 | 30.0 | 179 |

The read p99 is 1.26 times the write p99, against an aim of 2. Three times the steady rate is 82 write-class requests a second. A consumer of 16 partitions caught up at 759,000 changes/s.

**The rolling restart missed its aims here**, unlike the short one on little data: its p99 was 2.2 times the quiet one, its longest write took 856 ms, and 13 of 20 nodes took 11 to 15 s to `/readyz`.
Each restart made the cluster download about 1.5 GB. One sample of status showed 8 shards under-replicated.
After the final power cut, with empty disks, the last 7 shards served between 30 and 32 s after the start.
