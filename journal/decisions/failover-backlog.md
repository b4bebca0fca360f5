# The backlog of a failover

**Problem.** With [indexed successors](indexed-successors.md), the longest write after `kill -9` was 0.4 to 1.2 s at a node's capacity, against an aim of 150 ms.

A temporary build logged the new owners' state every 25 ms. In one run at 40,000 requests a second, on a shared machine, the longest write took 532 ms:

| Step | ms |
|---|---|
| Until the peers see the closed connections | 16 |
| The PUT of the map | 270 |
| Answers, and the commit of the start entries | under 55 |
| Draining the backlog | about 200 |

Wrong guess: that the takeover was slow, for lack of memory for the indexes. Every shard had its index, and was open in the first sample after the map.

**Cause.** The clients send their whole backlog at once, and accounts take turns in the admission queue. So the busiest account's requests from early in the outage started last, and
waited for the outage and for the whole drain.

**Decision.** For 0.5 s after a takeover, the waiting requests of all moved shards share one flow. They start in the order of their arrival, and the accounts of other shards keep their own turns.
A request moves to its account's flow if that account has its share in flight, or once the time has passed. It goes there directly if the shared flow is too large. So the shared flow refuses nothing on arrival, and
a flood delays the other moved accounts by at most 0.5 s.

| Option | Why not |
|---|---|
| A flow for each shard | The busiest shard would end last in the same way |
| One order for the whole node | The shards that did not move would wait for the drain too |

## Results

Three alternating runs on a quiet machine of 32 vCPUs, with a bucket that takes exactly 100 ms. No request failed.

```sh
qshard-check capacity --bucket-latency-ms 100,100 --accounts-per-node 8000 --memory-limit 2GiB --quick --hold 4s --kill --rate 100000
qshard-check throughput --bucket-latency-ms 100,100 --nodes 4 --racks 4 --shards 272 --memory-limit 2GiB writes:30000:6 kill-owner:30000:4
```

| Through the kill, ms | Turns | Order of arrival |
|---|---|---|
| 100,000 requests a second: longest write | 338, 418, 328 | 307, 254, 289 |
| Read p99 | 203, 260, 204 | 184, 169, 166 |
| Ordinary accounts' p99 | 185, 188, 163 | 164, 155, 162 |
| 126,000 with 20 reads a write: longest write | 324, 305, 279 | 289, 218, 266 |
| Read p99 | 220, 230, 188 | 171, 158, 184 |
| 30,000 writes a second on four nodes: longest write | 127, 133, 128 | 125, 123, 138 |

The last row has no queue, and meets the aim with either. Its logs are short, and its 156 to 225 ms of before came from a busy machine.
**The aim is missed near capacity.** The successors' block caches start empty, and a client orders the calls beyond its credit by account too. Neither was timed apart.
