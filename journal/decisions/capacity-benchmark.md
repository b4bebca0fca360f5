# The capacity benchmark

**Problem.** The main benchmark runs six nodes at their share of the spike, so it shows latency but no limit. The highest rates were measured only on
a new cluster, where no request reads a table.

**Decision.** `qshard-check capacity` gives one node every shard, 8 CPUs and 1 GiB, on aged data. It searches for the highest rate with a p99 under 20 ms and no
failure, and then holds it. It first writes until the node checkpoints and merges, since a node that has just started does neither.

| Option | Why not |
|---|---|
| Six nodes of 8 CPUs | They need 48 CPUs before the load has any |
| Six nodes that share the machine | The generator takes about 80 µs a request, as much as the nodes, so it would be what is measured |

The owner does no work as a follower, so the CPU time of a request includes that of its two followers. A step at which the generator was late is reported as its
limit, which is 130,000 to 190,000 requests a second on 16 CPUs.

**Found on the way:** the main benchmark passed with failed calls. It now fails.

The fourth version, `b8152a39`, in single runs with holds of 15 s:

| Load | Requests a second |
|---|---|
| Zipf | 16,568 |
| Uniform | 11,892 |
| 20 reads for each write, Zipf | 14,768 |
| The same, uniform | 9,547 |
| Uniform, with 8 GiB | 13,543 |

After a kill at capacity, the longest write took about 660 ms. Over HTTP, the warm-up's 20,000 writes a second used every connection, so that `/metrics` was refused.

## A cheaper generator

Its profile was flat, and mostly cache misses: each call passes between three processors. These changes were measured together:

| Change | Share of the profile before |
|---|---|
| A set of the hashes of verified records, in place of generating each value again | 16% |
| Reused goroutines and contexts | 9% |
| Histograms in batches | 5% |
| Huge pages, touched in advance | 6% in page faults |
| In the client: it prefetches a reply, and formats revisions a word at a time | 6% |

Microseconds of the generator's CPU for a request, on an otherwise idle machine, in three alternating runs:

| | Before | After |
|---|---|---|
| 1,000 pending requests, about 120,000 a second | 44, 41, 49 | 24, 22, 25 |
| 60,000 a second | 92, 95, 94 | 70, 65, 66 |

An open loop adds about two CPUs at any rate, for its senders' sleeps and idle threads' wake-ups. By extrapolation 250,000 a second take 10 of its 16 CPUs.
In those runs the nodes took 55 to 58 µs at 60,000 a second instead of 49. The cause, which may be smaller batches, was not isolated.
With 800 clients and 100,000 pages a second, or over HTTP, it takes 90 to 150 µs, and is late by over 5 ms: those two loads are near its limit.

**The stalls of 200 to 360 ms after the warm-up** did not occur on an idle machine, even with the old generator: its longest write was 20 ms. On a busy one the first step
was late by 132 ms and the second by 9. The warm-up had only written, through another client, so the first step opened the connections, loaded the tables' indexes
and touched 2 GiB of the generator's heap for the first time, which a virtual machine's host serves slowly. All three now precede it. Their shares were not separated.

## Against PostgreSQL

The first comparison used another generator, which only counted rows. `tools/pgcapacity` uses this one, with its checks, and favours PostgreSQL 18.6 wherever the systems differ:
pipelined prepared statements, many writes in one transaction, a table in key order, 16 GB of buffers that hold all data, no `fsync`, and no checkpoint during a run.
A write waits for one of two standbys, with `remote_write`.

Requests a second at `c4e9dad9`, with 2,000 pending, in alternating runs of 5 s on an otherwise idle machine. qshard ran with `--quick --pending 2000,2000`.

| | Uniform | Zipf |
|---|---|---|
| PostgreSQL, 8 connections for reads and 8 for writes | 123,527; 168,824; 163,990 | 136,195; 126,392 |
| Its next 5 s, with 16 of each | 99,695; 106,210; 109,482 | 121,497; 116,426 |
| qshard, with checkpoints | 152,551; 157,156; 163,834 | 163,257; 184,968 |
| Its next 5 s, also with merges | 135,846; 131,966; 130,446 | 140,829; 148,095 |

**The target of twice PostgreSQL's rate is missed.** With merges, qshard has 0.8 times its better rate on the uniform mix, and 1.1 times by Zipf. Its write p99 was 24 to 42 ms,
and PostgreSQL's 48 to 222. The owner kept only 5.4 to 6.5 of its 8 CPUs busy. Not measured: a transaction for each write, fewer connections, and longer runs.
