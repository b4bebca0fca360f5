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
