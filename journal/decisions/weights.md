# Weights, new feeds and retirement

## Problem

The target gave every node an equal share, and ranked racks and feeds above any balance.

- The first node of a second feed owned all 256 shards of a cluster of nine, and the first of a third held a replica of each. Status said nothing.
- A node with 8 MiB of cache beside five with 256 MiB got a sixth of the shards, whose reads then waited for the bucket.
- A drained node took shards again at its next start, and a machine that an autoscaler had replaced stayed in status for ever.

## Weights

A process joins with its processors, memory limit and disk limit. Its weight is the lowest of the three ratios to the median node's, rounded to a power of √2. The target stores the weights, so
all controllers plan alike. Each count that placement compares is scaled to a node of the mean weight, halfway through the addition, which leaves equal nodes with the earlier choices.

| Option | Verdict |
|---|---|
| Relative to the largest node | One large machine would rescale the others by their different scarcest resources |
| The disk's free space | On a shared disk a restarted node would measure 0.19 of it and the others 0.5, by calculation. The size of the file system does not change |
| Ignore a disk that holds the node's share of today's data | Weights would change as data grows, and each change moves shards. Disks are meant to hold only a part of the data |
| Each shard's bytes | Not built. A shard has about 10,000 accounts by hash, and the cache holds its working set, which the measured load already stands for |

With weights from 0.25 to 2 on 12 or 60 nodes, the busiest node had at most 1.16 times its share of the owners, and 1.22 of the replicas.

## Spread against balance

A shard's **spread** is its count of racks, and whether it has one feed, two, or an owner that is alone on its own. A shard never loses spread that the nodes still permit. It gains
spread only while every node stays within 1.75 times its share. A new cluster starts with the most, as before: three nodes on two feeds should outlast either feed, although one of them owns everything.
Status then reports `shards_unbalanced`.

Adding nodes on a second feed to eight on one, with 4,096 shards:

| Added | Peak share of owners | Of replicas | Shards that one feed can lose |
|---|---|---|---|
| 1, before | 9 | 3 | 0 |
| 1 | 1.75 | 1.75 | 3,299 |
| 2 | 1.21 | 1.75 | 1,448 |
| 3 | 1.27 | 1.75 | 476 |
| 4 | 1.17 | 1.62 | 0 |

Any replica may now own a shard in the target, at a penalty. The earlier rule, that only a replica alone on its feed may, would leave a node without shards if the new node was in all of its copysets.

Copysets need a bound too, or all of them contain the new node. Three were tried:

| Bound on a follower | Result |
|---|---|
| 1.75 times its own share | On 61 nodes whose third feed has 12, one copyset lost that feed, and owners deviated by 15%, against under 10% |
| Twice its own share | Too few copysets avoid the new nodes, which reached 2.1 times their share |
| 1.75 times the share of its rack and of its feed | Chosen. It passes both |

With two feeds of very unequal weight, no plan fits the shares: the small feed must hold one replica of each shard as its owner, or two as its followers. The planner first took the fewer replicas,
so the small nodes owned everything. That happened in 200 of 1,800 plans for four to six nodes with random weights from 0.25 to 2, and failed the simulator's check of the balance.

An owner costs far more than two followers. So if a plan has an owner beyond 1.75 times its share, each node that may not own its copyset gets a variant in which it may, and the shards are planned again. An overloaded owner now also
outweighs an overloaded follower. For three to nine nodes with such weights and 1,024 shards:

| Feeds | Plans with an overloaded owner | Peak share of owners | Of replicas |
|---|---|---|---|
| Two | 172 of 640, then none | 13.0, then 1.8 | 6.6, then 9.2 |
| Three | 24 of 704, then none | 6.9, then 1.8 | 5.7, as before |

The price is the last column, which status reports.

A plan takes twice as long, 0.1 s for 60 nodes and 1.2 s for 600, in a task that no failover waits for.

## Drains and retirement

A drain was a flag of one process, and a drained member leaves the map. So the map now lists the drained IDs, and a process that joins with one is drained in the same update. The finalization adds the running members that were drained before it.
A member that stopped cleanly and has left the target is treated as drained without that entry, so it leaves status and may return.
