# The controller

## Choosing it

The controller is whoever last won the map's compare-and-swap, which is safe but can flap: both sides of a partition
can reach the bucket. Failover should cost one PUT even when the controller is the node that died.

| Option | Verdict |
|---|---|
| A lease in the bucket | An idle cluster pays for it, and a slow bucket moves the role. |
| Take over, then fail over | Two PUTs in sequence: up to 1 s at the bucket's default latency. |
| Require a majority of nodes | Fails when one of two power feeds is lost, which leaves exactly half. |
| Report to the first reachable node in a fixed order | Chosen. The candidate already holds everyone's suspicions, and the map's ETag travels with the map, so its first PUT is both the takeover and the failover. |

## Whom to believe

- A candidate with more supporters than there are other live members acts at once. Any other stands down if the other
  side has marked it down, and first waits 3 s unless it has exactly half.
- A shard that could not recover even if every reachable node answered keeps its configuration. A minority can
  therefore not disturb the majority's shards, and a paused owner that returns simply goes on.
- A node is taken out at once when most of its reporting peers suspect it. That misses an owner cut off from just the
  two followers of one shard, so a link that stays broken for 3 s also costs one of its ends. Peers keep watching a
  node that they suspect, so it comes back only when those links work.
- Reports are complete states, not events. There is no retry logic, and a new controller needs nothing from the old.

## Dying with half of the nodes

On 60 separate machines, the first map came 5 to 6 s after the controller's feed died. The simulator shows the same, with 60 nodes, two feeds and three seeds:

| | The feed is marked down after |
|---|---|
| `6623aa3` | 6.1, 4.0, 6.1 s |
| No wait with exactly half of the nodes | 3.1, 1.0, 3.1 s |
| Also standbys on other feeds and racks | 1.04, 1.03, 1.02 s |

The 3 s let a larger side of a partition act first, but there is none if a candidate has half. Equal sides now race, and the loser finds itself
marked down and stays out. The order of succession followed node IDs, which tend to follow feeds. Nodes thus dialed dead successors in rounds
of one silence timeout each. The order now alternates between feeds, and within them between racks, so a live standby is already connected. What
remains is the silence timeout. The loss of more than half of the nodes still costs the 3 s, because it looks like the small side of a partition.

A successor also planned its first map with loads near 0, and gave the owner of the hottest shard 117 more. Taking its first request counts
undamped would rest on a few milliseconds, because a change of reachability is reported at once. Instead each node averages the rates of
its own shards, and sends them while the controller changes. The loads of shards whose owner died with the controller remain unknown.

## Spreading the map

Every version travelled whole on every link, two to four times a second after a fault. It was sent again each second to a peer whose
heartbeat showed an older version, which is what a slow link looks like.

| Option | Verdict |
|---|---|
| A delta against each peer's version | Not built. The peer may have moved on through another link, and then lacks the base. |
| A chain of one-version deltas, and the whole map beyond 8 | Chosen. A receiver skips those that it has, so the chain fits any version. |
| Repeat on a longer timer | Not built: no timeout separates slow from lost. |
| Repeat on request | Chosen. A heartbeat follows its map on the link, so a receiver that sees a newer version knows that a frame was lost. |

A delta carries a digest of the whole resulting map, and a mismatch falls back to the whole map. A peer's announced version outlives its
connection, so a slow link that reconnects gets only deltas.

| In the 10 s after a death, simulated; includes fewer updates | Before | After |
|---|---|---|
| 60 nodes: median node, controller | 1.3 to 3.3 MB, 4.1 to 7.3 MB | 0.19 to 0.29 MB, 2.0 to 2.2 MB |
| 600 nodes: median node, controller | 11 to 15 MB, 168 to 262 MB | 0.15 to 0.35 MB, 6.3 to 9.8 MB |

Wrong guess: that decoding explained the other shards' 14 to 37 ms in a failover. `BenchmarkSpread` decodes a large, random map in 1.0 ms. Applying a
delta takes 0.29 ms and encoding one 0.53 ms, so the first version, in which each node encoded its own, saved almost nothing. Nodes now forward
the bytes that they received.

## Churn

On 60 separate machines the controller started 128 epochs a second for 30 s and more after each fault. There were four causes.

| Cause | Change |
|---|---|
| Witnesses were replaced one at a time, after the replicas had moved. | See "Epochs after a fault" in [placement.md](placement.md). |
| The cluster was balanced without the failed nodes, and again when they returned. | Balancing of replicas and witnesses waits a minute after a departure, or until a node arrives. Repairs, the spread over racks and feeds, and owner moves do not wait. |
| Each round of moves was followed by one or two maps that only recorded progress. | Progress goes with the next round, once a second, except in a drain. |
| Two racks died, and one update had 2,414 epochs and the next 4,096. | The 4,096 are needed, because every shard had a replica on that feed. The wait for nodes that fail together looked only at the controller's open links, and a new controller has none to the dead. It now waits, for at most 700 ms, for any member that it does not hear and that most peers do not suspect yet. |

Simulated: 60 nodes, 4,096 shards, no load, seeds 1 to 3. The nodes die silently within 150 ms, the controller among them, and restart after 40 s.

| | Maps, before and after | Epochs | Last new epoch |
|---|---|---|---|
| Five die | 47-58; 5-7 | 3,249-3,490; 1,807-2,028 | 28-36 s; 2.4-4.3 s |
| They return | 101-110; 35-38 | 3,446-3,776; 2,210-2,380 | 54-60 s; 29-33 s |
| Two racks die | 50-64; 14 | 6,337-11,276; 5,452-5,460 | 30-39 s; 16 s |
| They return | 245 or more; 76-77 | 9,842 or more; 5,953-5,964 | still moving at 160 s; 68-70 s |

The map showed the repaired epochs as durable after 2.3 to 3.2 s before, and 2.4 to 2.6 s after. Seed 1 is left out of that for five deaths, because
both builds waited for the nodes' return. With two feeds, replica moves are the only way to follow load, so that also waits for the minute.

## 600 nodes

Reports were 89% of the controller's bytes. Their interval now grows with the cluster, from 0.5 s below 150 nodes to 2 s from 300, and changes of
reachability are still reported at once. The window of the load average grows with it, from 5 to 20 s, which is why the interval is bounded. A
report of progress no longer causes a decision, counting supporters is no longer quadratic, and nodes no longer all read the map when the controller dies.

| 600 real processes on one machine, one run each | Before | After |
|---|---|---|
| Idle controller | 1,241 KB/s, 264 ms of CPU a second | 468 KB/s, 216 ms |
| Idle median node | 10 KB/s, 20 ms | 8 KB/s, 19 ms |
| Outage after `kill -9` at 20,000 writes/s: two owners, the controller | 0.62, 0.98, 1.24 s | 0.41, 0.20, 0.64 s |
| Write p99 in those seconds | 104 to 191 ms | 48 to 87 ms |

The controller is not flat. Dropping three reports in four saved only 18% of its CPU, so I did not build binary reports. I expect, without a profile,
that most of the rest is its 6,000 heartbeats a second and their wake-ups. Removing those heartbeats would need the controller's neighbors to tell everyone else of its death.

## Restarts

[Restarts and moves](restarts.md) replaced the minute's wait and the rounds of moves under "Churn". Three changes concern the election:

- Within a feed and rack, succession follows incarnations, which are random. In the order of node IDs, a rolling restart hit each new controller in turn.
- New processes find each other through the first member's address. The one that held it recognised that only under the same node ID, so processes
  on each other's addresses all deferred to another, and none became the controller.
- A decision changes no state of the controller until its map is stored. One that loses the swap is simply made again, and only stored changes are logged.
