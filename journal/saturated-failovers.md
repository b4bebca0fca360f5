# Failovers with saturated processors

## Problem

Six nodes of 1 GiB with 4,096 shards share two cores, and each is killed and restarted once, 3 s apart. Outages exceeded P5's 15 s, and
a node owned up to 1,768 shards, against a bound of 1,365. **The bound now holds. The outages still often exceed 15 s.**

```sh
qshard-check run saturated-kills --nodes 6 --shards 4096 --memory-limit 1GiB --cache-limit 200MiB --rate 10000 --warm-up 30s
```

The sequential clients add about 5,000 writes/s and their reads. A quarter to two fifths of the background's writes are refused, so the
load is far beyond the two cores. The machine was shared, with a load average of 30 to 170, and equal builds differed by a factor of two.

## Mechanisms

| Mechanism | Change | Gain by itself |
|---|---|---|
| A returning shard could complete its move in the plan of a failover, and a takeover stayed among full replicas | Neither goes to a full node | A peak of 1,365 shards |
| A recovery asked for streams only after its fetches, so one node downloaded 250 MB in 13 s, probably in many passes | It asks once no answer has the log's start | Not measured apart |
| The cache's fill took about an eighth of the processors, and backfill shared the fetches' links | Both yield | Not measured apart |
| New calls kept a client's backlog standing | A backlog of over 4 s drains first on an overloaded node, and takes no more fail-fast calls for recovering shards | Draining first, in the client's model: 13.1 s instead of 20.3 after an outage of 6 s, with twice the refusals |
| A busy account got one turn for each round of that backlog | Its overdue fail-fast calls share a turn | Shown only in the model |
| The load generator's probes shared 50 turns a second, and their wait counted as an outage | An acknowledged write gives its shard's probe a turn | Not measured apart |

Wrong guesses: no sampled node refused a write for memory, and the logs that were read showed no false failover or eviction.

## Results

Each build adds to the one before, and has the other changes of its time.

| Build, at 10,000 writes/s | Passed | Longest outage of the background, s | Of a sequential client, s |
|---|---|---|---|
| Nodes before these changes | 0 of 1 | 23.5 | 16.3 |
| Placement, streams, fill, backfill and probes | 1 of 2; once 1,366 shards | 9.1, 5.0 | 6.8, 6.8 |
| The backlog drains first; no exception for feeds while there are witnesses | 2 of 4 | 13.1, 16.3, 16.0, 13.6 | 10.3, 11.9, 13.5, 13.0 |
| The backlog's bound, and one turn for overdue calls | 0 of 2 | 16.6, 22.6 | 12.2, 11.8 |
| The last client with the nodes of the second row | 1 of 1 | 11.3 | 12.2 |

At 15,000 writes/s the third build had 24.9 s and 16.2 s.

## Not kept

| Attempt | Result |
|---|---|
| Spread takeovers over idle nodes whatever their feed (`0a78980`) | 14.7, 27.1 and 38.6 s, with up to 59 maps instead of 38 |
| Probe without a limit for a second after an acknowledged write (`b87e6bc`) | 20.5 to 27.8 s in five runs |
| Give a backlog every other turn in the client | 13.0 s instead of 13.1 in the model |

## What remains

The only running node of a feed is a replica of every shard. Seconds after its start it also takes over up to 1,365 shards, with a third
to a half of a core, and needs about 10 to 15 s for their logs. The profile is flat. The client's backlog then drains, and new fail-fast
calls are refused meanwhile. Two things were not tried: lower credit on all nodes while any recovers, and serving unconditional writes before
the old part of a log has arrived.

Later runs on a less busy machine, with the longest outage of the background and of a sequential client, in seconds. None of these changes is kept.

| Change | Runs |
|---|---|
| None | 29; 13.5 |
| `--batch-delay 2ms` | 11.5; 12.4 and 14.8; 13.5 |
| Refused calls count against the backlog's allowance, so that new calls cannot fill it | 7.6; 9.2 and 16.5; 12.1 |
| That, and retries go to the front of the queue; four clusters at once, each with a sixth less throughput | 18 to 31; 12.9 to 19.5 |

With 10,000 writes/s alone, after 35 s at 25,000, one run of the unchanged build had an outage of 17.3 s.
