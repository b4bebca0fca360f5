# Degraded nodes

## Problem

A link counted as slow at 1 s, 50 times the aim for a write. A node that lost 5% of its packets, or got a tenth of its processor time, therefore kept its shards. A sixth of all requests then
met its delays, which set the cluster's p99 for as long as the fault lasted. Status said nothing.

## Design

**The measure** is the one-way delay of heartbeats, above the least recent one on that link. Each receiver reports the peers from which one took over 20 ms. That needs no load and no new frame, and
it goes on after the shards have left. A lossy node shows in both directions. A starved one shows in its own report, since it reads late.

**The rule.** The controller samples those links once a second. A member is degraded if it has delayed links to at least two peers, in five of the last six samples, and eight more than four times as many as the others' links would give it.
The first version lacked those eight, and a simulated cluster with evenly spread delays degraded a random member about once a minute.
Its shards then move to their successors, without waiting for a batch or a warm cache. It stays a follower, so no log is copied, and [hedges](commit-policy.md) hide its delays.

| Bound | Reason |
|---|---|
| One member in ten, and at least one | The others carry the load |
| Not a saturated member with 1.5 times the median's requests, or one that uses a quarter of its processors | Load is the cause, and would [delay its successors alike](slow-links.md) |
| Not to an owner that shares its feed, unless most witnesses are on another or the degraded owner is no safer | A write could then be acknowledged on one feed. The first rule only counted witnesses: in an independent model review, the last node of a feed handed all 64 shards to the other feed, and a cluster of three on one feed moved none |

**The end.** The shards return after 30 s without such delays. A node with a small CPU quota may be on time as a follower and late as an owner, so the returned load is the last probe, and each relapse doubles
the wait, up to 32 minutes.

| Option | Verdict |
|---|---|
| Lower the threshold for slow links | An eviction copies logs and takes the node's votes. Every lower threshold has caused cascades under overload |
| The existing quarantine | It also moves the followers' roles, whose logs would cross the lossy links |
| The owners' commit latency | It omits the way from and to the clients, and ends with the last shard |
| A probe that spins on all processors | It would fail wherever nodes share a machine, and delay the followers' work |

[Runs on 30 machines](../measurements/where-the-time-goes.md) changed three rules: a node with a cold cache warms it first, owners hedge for a degraded follower at once, and a member on probation yields the budget to a worse one.

## Measurements

Six nodes on one shared machine had 512 shards, 6,000 writes/s and as many reads. A firewall rule dropped packets to and from one node's sockets, or signals stopped it for 90 ms of each 100.
The latency is the second highest of each second's ten p99s of 100 ms.

| Fault | Runs | Before the move | Moved after | Afterwards |
|---|---|---|---|---|
| 5% loss | 2 | 190 to 960 ms | 5.6 and 6.2 s | 4 to 10 ms from 7 s on |
| 15% loss | 3 | 770 to 2,000 ms | 5.5 to 8.8 s | 3 to 15 ms from 9 s on, and 27 ms in one second |
| A tenth of the time | 2 | 94 to 230 ms | 5.2 and 5.4 s | 5 to 11 ms from 7 s on |

At 15% the node is also marked down at times. In an earlier run it regained its followers' roles each time, and lost them three times in 28 s. A degraded member that was down now stays in quarantine
until its probation ends. In that run its own flushes were late too, so it refused 554 writes before the move. Calls through the degraded node's own HTTP port stay slow.

## Two errors that the simulator found

**A restarting peer made a healthy node an outlier.** In seeds 53015265 and 1060015119, all links of three nodes had the same random delays, and one node kept restarting. Its young links showed few delays, and were the only measure
of the others'. A member that has joined since the first sample now counts on neither side. `TestRestartsOfThirdNodeDegradeNoMember` covers that.

**A CPU quota could hide itself.** A node that runs once in each 100 ms delays heartbeats that come every 200 ms all alike, which the receiver takes for an offset of the clocks. In 12 seeds of
`TestScenarioStarvedOwnerHandsOverUntilItRecovers`, two did not degrade the node in 10 s, and six gave its shard back too early. Every fourth heartbeat is now 50 ms early, which costs 7% more of them, and all 12 were right.
Before that, most of those seeds had evicted the node, because a simulated probe failed at once if its target was paused. It now waits, as a real one does.
