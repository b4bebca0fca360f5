# Relief for the hottest node

## Problem

With Zipf accounts on 60 nodes, one shard gets three times a node's mean load. Its owner also had a full share of other shards, until the target changed
one to two minutes later. That change copies logs and warms new caches, so it should stay rare.

## Choice

The planner exchanges the owner and the successor of the hot replicas' other shards, and leaves the target alone. Both nodes already keep the log and the tables.
A shard moves only if the successor stays below 85% of the owner's load, and returns only once the hot shard has cooled to half of the threshold.
The map itself is the state, so a new controller continues where the last one stopped. A follower's cost, a quarter of the owner's, is an estimate.

`go test -v -run HotShardHand ./internal/control/placement` plans for 540,000 requests/s:

| Which nodes are relieved | Hottest owner, requests/s | Its followers | Moves | More in 100 samples with ±10% noise |
|---|---|---|---|---|
| None | 36,058 | 7,364; 9,512 | | |
| Replicas of each shard with half of a node's mean | 27,483 | 4,185; 5,830 | 437 | 42 |
| The same, with followers at their own cost | 27,483 | 4,185; 5,917 | 374 | 28 |
| **Only for shards with 60% of the hottest one's load** | 27,483 | 3,807; 5,917 | 154 | 69 |

Wrong guess: that moves to a warm successor are too cheap to count. On 60 machines the third row took 7 to 10 maps at each start of the load, because the
averages of several shards crossed the threshold in turn. In the simulator, the hot owner is alone within 5 s.

## What it gains

A lower p99 is not shown. With the third row, 12 nodes on one shared machine got 18,000 writes/s and 12,000 more to one account. The other accounts' write p99 was 5.3 and 6.3 ms
without relief, and 9.7 and 2.7 ms with it, following the load generator's own delay. On 60 machines, ordinary and hot accounts had the same p99, which the clients' links set.

With two feeds nothing moves, because a successor shares its feed with the other follower.
