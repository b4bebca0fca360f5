# Choosing the controller, and whom to believe

## Problem

The controller is whoever last won the map's compare-and-swap, which is safe but can flap: both sides of a partition
can reach the bucket. Failover should cost one PUT even when the controller is the node that died.

## Options

| Option | Verdict |
|---|---|
| A lease in the bucket | An idle cluster pays for it, and a slow bucket moves the role. |
| Take over, then fail over | Two PUTs in sequence: up to 1 s at the bucket's default latency. |
| Require a majority of nodes | Fails when one of two power feeds is lost, which leaves exactly half. |
| Report to the first reachable node in a fixed order | Chosen. The candidate already holds everyone's suspicions, and the map's ETag travels with the map, so its first PUT is both the takeover and the failover. |

## Rules

- A candidate with more supporters than there are other live members acts at once. Any other waits 3 s, and stands
  down if the other side has marked it down meanwhile.
- A shard that could not recover even if every reachable node answered keeps its configuration. A minority can
  therefore not disturb the majority's shards, and a paused owner that returns simply goes on.
- A node is taken out at once when most of its reporting peers suspect it. That misses an owner cut off from just the
  two followers of one shard, so a link that stays broken for 3 s also costs one of its ends. Peers keep watching a
  node that they suspect, so it comes back only when those links work.
- Reports are complete states, not events. There is no retry logic, and a new controller needs nothing from the old.
