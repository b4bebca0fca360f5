# Quorum or in-sync

## Problem

When 5 of 60 nodes die, some shards lose their owner and one follower. Under two-of-three the survivor cannot know what the other
two acknowledged, so the shard must wait for a person or drop writes. In-sync first told witnesses before it committed without a follower,
so that an unmarked survivor recovered alone. It now [sends them the entries](#hedged-replication).

## Marks and quorum side by side

One quiet machine with 32 vCPUs, the policies alternately, three runs of 6 s each. Six nodes leave cores idle; 60 oversubscribe
them. Latencies are in ms, as the range of the runs.

| Nodes, writes/s | Policy | p50 | p99 | p99.9 | p99.99 | CPU a write, µs | Time marked |
|---|---|---|---|---|---|---|---|
| 6, 60,000 | quorum | 0.55-0.58 | 2.5-2.7 | 5.5-7.1 | 8-17 | 55-57 | |
| | in-sync | 0.65-0.74 | 3.9-4.5 | 9.7-12.1 | 14-24 | 53-57 | 0.01% at most |
| 6, 180,000 | quorum | 0.72-0.81 | 4.0-4.1 | 6.4-7.0 | 9-10 | 24-25 | |
| | in-sync | 1.0-1.2 | 5.0-5.7 | 8.0-24 | 11-51 | 22-24 | 0.05% at most |
| 60, 60,000 | quorum | 0.63-0.69 | 1.5-1.6 | 2.4-2.5 | 4.1-4.5 | 172-189 | |
| | in-sync | 0.72-0.86 | 2.0-3.4 | 4.6-6.0 | 9-12 | 181-201 | 0% |
| 60, 180,000 | quorum | 0.74-0.85 | 3.3-4.2 | 8.2-9.7 | 15-20 | 106 | |
| | in-sync | 0.92-1.4 | 4.8-7.7 | 12-17 | 19-30 | 103-108 | 0.01% at most |

The p99 of the shards that a faulty node followed, at 60,000 writes/s:

| Fault | Nodes | quorum | in-sync |
|---|---|---|---|
| stopped for 20 ms in every 40 | 60 | 2.1-2.6 | 11-15 |
| the same | 6 | 3.3 | 11 |
| paused | 6 | 20-45 | 16, 33, and one run with failed writes |
| killed | 6 | 17, 24, and one run with failed writes | 16-79 |

With six nodes a death changes every shard, so the last two rows mostly measure the repair, under either policy. The failed writes
(7,878 and 15,462, on all shards, with nothing lost) are unexplained; their error codes were not recorded. It did not happen with
60 nodes. Only in-sync was measured on separate machines.

## Marks

| Version | Followers' time marked on 60 separate machines |
|---|---|
| Late after 5 ms; held for at least 5 ms; cleared by the next reply or tick | about 15%, over loads of 60,000 to 180,000 writes/s with and without reads, some of which saturated the network |
| Late after 9 ms; cleared as soon as the follower has caught up, even before the mark is stored; held only if it is late again at once | 0.8% at 60,000 writes/s with 0.5 reads a write |

The loads differ, so the table overstates the gain. In the first version the late reply usually arrived before the mark was in force,
and nothing looked again until the next tick. The timeout is fixed, where the design had it follow measured jitter: a lower one only
makes more marks, and 10 ms is the limit. Marks for each pair of nodes would need fewer messages, but expose all of a pair's shards
at once; we did not build them.

On that slow network, 100 to 500 of 4,096 shards were exposed at any moment under the promise check's load, and in one storm 8 of
the 34 shards that lost two replicas had to wait. In-sync narrows the window. It does not close it.

## Hedged replication

Marks still left 23 shards waiting in one storm of four on 60 machines. No timeout can fix that, because a marked follower's entries are on
two nodes. Hedging puts them on three: see [the rules](../../internal/core/quorum/doc.go).

Commit `44687d8` on 18 separate machines of 4 vCPUs, with round trips of 2 to 3 ms and about 10 ms at p99. The rows are single runs in their order,
and the hosts grew noisier after the third. Latencies are p50 and p99 in ms.

| Policy | 1,000 writes/s a node | 3,000 | Hedge bytes over append bytes |
|---|---|---|---|
| in-sync | 5.4, 16.6 | 7.2, 23.4 | 6.8% and 13% |
| quorum | 4.3, 13.3 | 5.4, 18.4 | |
| in-sync with marks (`4fab224`) | 4.8, 16.1 | 6.8, 22.8 | |
| quorum | 4.1, 21.1 | 5.6, 27.2 | |
| in-sync | 5.5, 20.8 | 8.3, 29.9 | 8.3% and 13% |

So p99 is 1.0 to 1.27 times quorum's, and the aim of 1.1 is missed. A hedge starts after the delay and takes another round trip, so it cuts
long stalls but not ordinary jitter.

On 60 separate machines at 60,000 writes/s, hedging after the round trip that one reply in 8, 32 or 128 exceeds added 11%, 5.5% or 3.9% of bytes.
The latencies of those runs were unusable, so 32 was chosen for its traffic alone.

60 nodes on one otherwise idle machine of 32 vCPUs, the policies alternately, in runs of 5 to 6 s. Other tenants slowed the first run of quorum.

| Load | quorum p99, ms | in-sync p99, ms | Hedge bytes |
|---|---|---|---|
| 60,000 writes/s | 15.9, 2.0, 2.1 | 2.6, 2.9, 2.4 | 3.1% to 3.3% |
| 180,000 writes/s | 50, 7.5, 5.6 | 8.8, 8.9, 7.2 | 8.3% to 10.7% |
| 60,000, the shards of a follower that is stopped for 20 ms in every 40 | 9.5, 3.0, 2.3 | 4.2, 4.2, 4.0 | 4.7% to 4.9% |

That is 1.15 to 1.44 times quorum's p99 without faults. With marks the last row was 11 to 15 ms, in the earlier runs above.

Three guesses were wrong:

- **A follower beyond its usual round trip is worth a hedge.** With every link throttled in the simulator, hedge frames outnumbered appends, congested
  the witnesses' links too, and got up to five of nine nodes evicted. Comparing the followers' last round trips did not help, because the estimate
  catches up with a standing queue and then hedges all of it. A follower that keeps pace with the other is now late only once its replies stop.
- **A full witness need only ignore what it cannot store.** It rejected the following frames as a gap, and the owner resent them in every round trip.
- **A recovery may start again as soon as a source is suspected.** One that still answered caused a query to everyone in every round trip.

## Decision

In-sync is the default: it adds up to 5 ms to p99, and no shard waits after two deaths. `--commit-policy quorum`
remains for operators who prefer the lower tail.

`--declare-dead-after` is off by default. It ends every wait, but a node that was only paused or cut off then loses its unflushed
writes: wrongly declaring all three replicas of 52 shards lost 354 acknowledged writes, each under a loss report.

## A full witness blocked the next epoch

Seed 598802 at `e235e88`: one follower's link was slow, which evicts nobody, and a new epoch began while the witnesses held half their limit. They needed the same entries
again for the new epoch, and refused before its start entry. Only that entry's commit could free the old run. A witness now accepts entries through the start, as a follower does.
It can so exceed its limit by the unflushed entries of each epoch that is not yet superseded.
