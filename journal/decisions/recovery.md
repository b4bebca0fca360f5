# What a new owner needs before it serves

## Problem

A GET takes 50 to 500 ms, and a node owns 68 shards, so any GET on the failover path adds about half a second to the
worst shard. A cold start must read the logs of all shards within the bucket's 5,500 reads a second.

## Decisions

The figures here are arithmetic. The measured failover and cold start times are in `docs/performance.md`.

**Request IDs.** The starting design has followers index the IDs of the last 60 s, or the new owner load them. Both are
avoidable. A checkpoint records the highest ID timestamp that it covers. A request with a later ID cannot duplicate
anything in the tables, so only older ones wait for a load, and a retry in flight is almost never that old. Followers
then only append bytes. The same argument moves the horizon from the log to the manifest: only tables forget IDs durably.

**A new follower's gap.** Options:

| Option | Cost |
|---|---|
| Send the whole log since the checkpoint | Up to the memtable limit for each node. After the loss of a feed, half the cluster does that at once, on the links that carry writes. |
| Send the unflushed part, then backfill at low priority | A second replication mechanism. |
| Send up to 256 KiB; beyond that skip to the durable point and checkpoint the shard | 2 PUTs for each large shard. Chosen at first; see [backfill](#backfill). |

The same path lets a follower drop durable entries when it is short of memory, which gives its memory a bound that does
not depend on its owners.

**Reading streams.** A cold start that reads every segment of each replica's stream needs about 60 nodes x 9 streams x
300 segments = 162,000 GETs, or 30 s. So each segment lists, for each shard, the range of segments that hold its
uncheckpointed entries, and the controller gives a restarted node its predecessor's shards. A node then reads one whole
stream, and about five objects of each other one. The list also has the durable point, so that only the last second or
two is flushed and replicated again.

**One memtable.** Conditions must see uncommitted entries and reads must not. We apply entries when they are appended,
and hold each read's result until the log has committed that far. A read waits for a confirmation round trip anyway,
and the link is ordered, so the wait is free. There is no second index and no versioning.

**An owner that stays.** Replacing a follower or a witness is a new epoch, but the owner's own log is a sufficient
answer. It keeps its memtable and its waiting requests, and only appends a start entry.

## Corrected on separate machines

When 20 of 60 nodes fell silent together, the longest outage was 7.9 s. The controller had acted twice, because heartbeats are
out of phase, and the first update gave shards to nodes that had already failed. Some recoveries took 2 to 5 s, and the nodes' GET
counts suggest that they read streams. Three changes followed, which were not measured apart:

- The controller waits up to 0.7 s while a member is silent but not yet suspected.
- It promotes the follower that has been a replica for longer.
- A recovery waits for a reachable replica's answer before it turns to the streams.

The same fault on one machine then took 2.2 s. A new follower also forced a checkpoint even when the log since the last one was a
few entries, because it always skipped to the durable point. It can now start at the checkpoint.

Peers' clocks were first kept as offsets from the node's own wall clock. When that jumped back by an hour, the median jumped with
it until the next heartbeats, and 102 writes were refused as coming from the future. The offsets now refer to the monotonic clock.

## Reading only the ends of dead streams

On separate machines, 41 shards that had waited for an owner and a follower needed 10 to 14 s after those restarted, with three minutes
of log. The survivor held almost all of it, yet read both streams whole, so the time grew with the memory limit. A replica without a gap
now reads a shard's last 8 segments, then 64 and so on until they reach its durable point, and none if the stream ends at or before its durable point. The last segment names where each
log ends, so a short read cannot lower the chain; if an entry is missing, the recovery starts again with whole streams. A cold start
still reads everything.

## Backfill

A checkpoint closed a new follower's gap only after about 20 s, and planned moves need a learner with the whole log. So the second
mechanism was built after all. It is small because the follower pulls, with the message that recoveries already use: it knows its
memory and all its sources, and the owner keeps no state.

We hoped to delete the stream span with it, and could not. Seven nodes of 2 GiB on a busy machine owned 233 MB of log each, and one was
killed, which left about 700 MB of gaps. Backfill moved 233 MB in the first 1.5 s, and stopped at 375 MB after 6.2 s. That matches the
free memory of the followers, whose logs get 32% of the heap for twice the 22% of the memtables. At the steady length, checkpoints
must therefore close most gaps, three deaths 2 s apart still need a stream, and only the span bounds its length.
The memory goes first to shards whose other follower is new too. That order is tested, but its gain was not measured: one remaining shard
costs a whole pass, so it cannot shorten the longest outage when deaths are only 2 s apart.

## Within the memory limit

A node that recovered 4,096 shards loaded all their logs at once. Segments of format 1 do not say how large a shard's log is, so a
reservation cannot come first.

| Option | Drawback |
|---|---|
| A fixed number of recoveries at a time | Logs range from nothing to 48 MiB, and each batch downloads the streams again. |
| Estimate from the size of the segments | One hot shard makes all others look large. |
| Take memory as entries arrive; on running out, finish measuring and queue for the exact size. Chosen. | Several passes, only if the logs do not fit. |

Sealing a stream now reads only its end, and the entries follow once the evidence suffices. Otherwise a shard that waits for a silent
node would hold memory for as long. At first both steps listed the stream, and 2 of 1,500 seeds missed P5 on a 500 ms bucket.
A limit of only the followers' share made more seeds miss it, so recoveries may also use what the memtables leave.

Six nodes of `4fab224` with 2 GiB wrote 1 GB and were killed. Restarted with 192 MiB on a busy machine, they peaked at 151 to 161 MiB,
and served every shard after 128 s. Their window holds one of those segments at a time. Without grouping the queue by stream it took 135 s,
which is no measurable gain.

## Fewer passes over streams

Six nodes with 1.1 GB of logs stopped, and restarted with 256 MiB instead of 1,536:
`restarts --memory-mib 1536 --rate 25000 --quiet 45s --duration 4s --restart-flag=--memory-limit=256MiB cold-start`.
We expected to need ranged GETs. Sampling one node's metrics each second showed other causes. It downloaded 1.4 GB for a stream of 200 MB.

Each row adds to those above. They are single runs on 32 cores at load averages of 45 to 150, so the middle rows do not differ measurably.

| Cause | Change | Last start to ready | Peak memory |
|---|---|---|---|
| | None | 116 s | 252 MiB |
| Two flushes far apart make a follower's whole stream one extent | Read it only if the owner's stream may lack the entry | 81 s | 253 MiB |
| All logs grew together, and refused ones kept their entries, so the first pass completed 1 of 683 | A refused log frees its entries at once | 79 s | 259 MiB |
| A pass started for the first 4 to 16 shards, and hundreds waited for the next | A pass starts once its requests pause | 100 s, with an eviction | 257 MiB |
| The window held one or two segments, and was outside the recoveries' limit | 26 MiB instead of 9, within that limit | 36, 41 and 47 s | 223, 241 and 244 MiB |

The aim of 30 s is still missed. An ordinary node serves all its shards after 22 s, in three rounds of a pass and its checkpoints. Readiness also waits
for the slowest node, and for the moves that follow a staggered start. In the runs of 100 and 47 s a node was evicted for slow links just after its first round.
We did not isolate why; the machine was starved. Thirty nodes of 256 MiB with an unchanged limit still took 12.3 s and 210 MiB. Ranged GETs would shorten each later pass, and are not built.

The pause helps failovers too. When an owner and a follower died beside a new follower, the shards that first fetched from a witness missed the pass by
milliseconds, and a follower with a gap read tails of 8 and 64 segments before the whole stream. Fixing both took the median outage from 3.9 to 2.95 s, and
the longest from 6.05 to 3.59 s, in 14 and 15 trials on a busy machine. They were not measured apart.

The span bounds each stream, not their number. Two of about 110,000 seeds took over 30 s to restore a shard, with a window of 750 bytes and a 500 ms bucket.
In one, repeated restarts had spread the logs over five streams, and a node read about 70 segments once, one at a time. In the other, a queued recovery
moved after 14 s and then needed three streams. A real node's window is at least 5 MiB, so it would have to inherit several full streams at once. This is not fixed.
We tried a checkpoint as soon as a shard's kept configurations have three owners, on the seeds from 80,000 to 119,999 with a small window and a slow bucket:

| | Restores | p50, p99, p99.9 | Over 15 s |
|---|---|---|---|
| Without it | 6,455 | 5.4, 8.5, 12.0 s | 2 |
| With it | 6,443 | 5.4, 8.4, 11.5 s | 1 |

Any change of timing can make one seed pass, so that is no clear gain, and it would add checkpoints during storms. We left it out.

Real nodes miss the deadline too. On 15 nodes of 4 GiB with 280 s of logs, on one busy machine, three replicas that died 2 s apart cost 17.3 s at `00ed628`, and
7.9 s in a run before the changes above. After a feed's loss they cost 11.3 and 13.4 s. These are single trials, and were not traced. The likely cause is that
all three were owners in one copyset, so that one substitute read three full streams through one window. A third of the span would cover that, at up to three
times the checkpoints.

## Answers through the bucket

The design put the answer in the writer's stream, as a record that garbage collection must keep. We write a separate object after the
flush. A poll is then one GET where opening a stream takes three or more requests, the segment format is unchanged, and witness runs cannot be
mistaken for a log. Any version of the object is safe, because it is no different from a delayed frame.

It needed a change in the controller, which had kept a shard's configuration when too few members were up. A process answers only
once it sees a later epoch.

## Read confirmations

An empty append confirmed the reads of one shard, so a busy node sent dozens to each peer in an iteration. Now one frame asks for the peer's
map version. The model needs an owner to forget confirmations at a new epoch, because it keeps them by slot, and a follower can change
slots. Kept by process, they stay true.
