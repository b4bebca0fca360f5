# Slow storms on separate machines

## Problem

Of [ten storms on 60 machines](separate-machines.md#ten-storms), three exceeded 5 s, and the hottest account once waited for 15.2 s.
The timeline is from the nodes' logs and from status, which was sampled about every 0.7 s. Times are seconds after the cut, taken as 1 s before the median suspicion.

| Storm | Map stored | Last shard served | What status named |
|---|---|---|---|
| 1 | 1.2 | 9.7 | Up to 31 shards recovered after 4 s. The last 8 read their logs from the bucket until about the time that the nodes returned |
| 2 | 1.4 | 4.2 | One shard waited for its followers. Then the hottest account got 4,000 of its 9,150 writes/s, and one node's median commit took 60 to 115 ms for 13 s |
| 3 | 1.2 | 4.1 | A sole survivor indexed 49 logs, and its median commit took 435 ms |
| 5 | 1.5, by a new controller | 7.1 | A shard read its log from the bucket for 4 s |
| 10 | 1.4 | 3.1 | The same, for two shards |

Wrong guesses: that the controller's succession, or the consumers, delayed the fifth storm. The succession cost 0.3 s, and no survivor was marked down in these storms.

## Backfill was limited by the round trip

A new owner reads a stream only if no survivor has the whole log. In storm 4, one node lost both other replicas of 69 shards, and storm 5 took that node 20 s later.
Storm 1 came 10 s after the last recovery of a cold start, which also leaves each log on its owner alone.

A follower has one request of 128 KiB in flight to each owner. On loopback that reaches the pace of 64 MiB/s. At the 15 ms that a commit took there, it is 8.7 MB/s.
Both new followers also fetched the same shards in the same order, which fits the high IDs of the late shards: 2654, 2815 and 3490 of 4,096.

`TestSoleSurvivorsLogsAreCopiedBeforeItFails` scales that down, with round trips of 40 ms. Four seeds each:

| Change | Until each of 7 logs has a second copy |
|---|---|
| None | 33.9 to 34.1 s |
| The two followers start at opposite ends | 19.3 to 19.6 s |
| Replies of 512 KiB while no follower has the whole log | 8.3 to 8.5 s |
| **Both** | 4.8 to 4.9 s |

Faster backfill takes more from a sole survivor, like that of storm 3. So an owner serves none while it has logs to index. That gain was not measured.

| Not built | Reason |
|---|---|
| Larger replies for all backfill | Planned moves would delay appends four times as long, although their shards have three whole copies |
| A checkpoint of each log that has one copy | Two PUTs for every shard after each cold start, and table building on the busiest node |
| A returning node keeps its old log | It would shorten the moves back, but not the time in which the survivor is alone |
