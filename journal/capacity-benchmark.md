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
