# Slow storms on separate machines

## Problem

Of [ten storms on 60 machines](../measurements/separate-machines.md#ten-storms), three exceeded 5 s, and the hottest account once waited for 15.2 s.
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

## A hot account's backlog had no bound in time

In storm 2 the successor served under half of the hottest account's rate. The generators fail fast, so the excess should have been refused, but single writes waited for 12.8 to 15.2 s.
`TestBacklogOfHotAccountBoundsEveryWait` replays one of the 16 generators on fake time: 570 writes/s to that account for 15 s, 57 to others, and a scripted owner that paces as a node does.

1. **The retry budget had no order.** Each waiting call asked for a token at random times, so some lost for long, and other accounts' calls were a few among thousands.
   Accounts now take turns, each with its oldest call. Deferred calls also keep their age across attempts.
2. **The window did not see the overload.** Its floor of 1 MiB gives one account 250 calls, or 4,000 from 16 clients, but the node queues only 0.5 s of them. It refused the rest,
   which gathered in the retry queue. A refusal of an account that the node is also serving now lowers the floor to what is pending.
3. **Deferral behind a backlog was bounded by size.** It is now also bounded by 2.5 s of the node's answers. A call beyond that fails at once, unless an attempt may have been applied.

The longest wait of the hot account, and of any other, in seconds:

| Each row adds to the one before | Outage of 4.2 s, then 250 writes/s | 1.5 s, then 250/s | 1.5 s, then 650/s | 4.2 s, then 1,500/s |
|---|---|---|---|---|
| Before | 38; 33 | 35; 29 | 3.8; 2.5 | 6.3; 5.5 |
| Cause 1 | 23; 4.3 | 21; 1.5 | 1.9; 1.5 | 4.3; 4.2 |
| Cause 2 | 7.0; 4.3 | 7.7; 1.5 | 1.9; 1.5 | 4.3; 4.2 |
| **Cause 3** | 6.7 to 7.3; 4.3 | 4.6 to 5.6; 1.5 | 2.0; 1.5 | 4.3; 4.3 |

The price is that the excess fails: 5,762 and 5,072 of 8,550 writes in the first two columns, which before were served after the load had ended. The others refuse 190 and 56, against 188 and 38.
The 7.0 s are near the floor of 6.0 s, since the 1.4 s of writes that went to the silent owner must all be retried.
A client without `FailFastWhenFull` gains the order, but an account that exceeds its node's rate still waits until its deadline.

Wrong guess: that the size bound alone gave the 15 s. Its arithmetic fitted, but in the replay the time bound changed nothing until the window saw the overload.
Failing a call after it has waited, instead of before, was not built: a caller that retries would wait several times over.

Not explained: why one shard of storm 2 waited 2.5 s for its followers. If it was the hottest, its new follower needed about 15 MB of unflushed entries.

On real processes, three nodes on two busy cores got 300,000 writes/s to one account from 16 clients. In four alternating runs they acknowledged 22,000 to 39,000 a second before,
and 27,000 to 41,000 after. Uniform accounts beside it had a p99 of 446 to 1,840 and 219 to 615 ms. Three earlier pairs, with Zipf accounts, had the opposite order: 790 to 1,010 and 1,133 to 1,632 ms.

## Twenty storms on one machine

The storms were **not repeated on separate machines**, and loopback has neither their round trips nor their slow nodes. So these runs test for regressions, not the fixes.

`7dc4f62`, 60 nodes with default flags, 40,000 writes/s of 1 KiB, on 16 or 24 cores that other jobs shared. Each row is a new cluster, so its logs were at most 70 s long:
`scripts/benchmark storm:40000:13 storm:40000:13 storm-controller:40000:13 storm:40000:13`, just after 20 GiB of memory were touched and freed.

| Longest outage of any account, s | First | Second | With the controller | Fourth |
|---|---|---|---|---|
| Cluster 1 | 1.55 | 1.50 | 2.11 | 2.00 |
| 2 | 1.42 | 1.46 | 1.51 | 2.03 |
| 3 | 1.52 | 1.67 | 4.29 | 2.31 |
| 4 | 1.50 | 1.27 | 2.04 | 1.53 |
| 5 | 1.24 | 1.69 | 1.86 | 1.39 |

No sampled answer was wrong. Only the storm of 4.29 s refused writes, 916 of them. Its new controller fell silent 0.4 s after its first map, and was replaced too. The machine was
saturated then, but I did not establish the cause.

Two earlier attempts, without touching memory first, collapsed:

| Writes/s | Longest outages, s | The generator's own p99 delay, s |
|---|---|---|
| 180,000, where the nodes got about 13 cores | 5.3, 6.1, 32, 31, 30; the last three failed most writes | 1.5, 0.3, 18, 2.4, 0.4 |
| 40,000 | 1.6, 2.0, 2.4, 19.6 | 0.04, 0.5, 0.1, 2.3 |

Flushes were late, and dozens of running nodes were marked down. The likely cause is that this host supplies untouched memory at 0.35 GB/s, which is also how fast memory use grew during the first collapse.
A background job with `SCHED_IDLE` also took about half of every core in that run, because it had its own scheduler autogroup.
