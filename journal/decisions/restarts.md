# Restarts and moves

## Problem

At `4fab224`, ordinary operations concentrated the cluster on a few nodes. A rolling restart of six nodes left three with everything. Rolling
kills left one owner, and outages of up to 69 s. A cold start of 30 nodes, three of them 6 s early, gave one node all 4,096 shards. A node that
restarted every 3 s took the controller to 1.2 GiB.

The [planner](placement.md) remembered only the current assignment. A restart was so a death and an unrelated join, and each cure was another
timer or budget.

## Choice

| Part | Rule |
|---|---|
| Target | It names node IDs and is stored in the map. It changes when a node is added, drained or away for 10 minutes, or when a plan for the measured load would have cut the busiest node's by 15% throughout a minute. |
| Repair | A failed participant is replaced at once. The follower with the smallest gap takes over. |
| Move | Every other change names learners and a next owner first, with no epoch. One epoch follows when the learners have the log and the next owner has a warm cache. |
| Substitutes | One takes a copyset's shards up to 1.12 times its share, and then the next does. At 1.75 times, balance outranks racks and feeds. |
| Quarantine | A node that returns twice within 10 s gets, for 5 s, only the roles that no other can fill. |
| Cold start | After each arrival it waits 10 s times the share of the nodes that are absent. Unfinished recoveries leave a node that is above its share. |
| History | Superseded configurations with one owner are merged. |

Controller, placement, membership, reports and succession went from 3,230 lines and 62 constants to 2,520 and 41, without status and tests.
Placement alone went from 1,663 and 26 to 908 and 10.

## The target

Each node heads one copyset, so copysets come and go with nodes, and nothing has to create, merge or count them. Followers, witnesses and then
shards each take their best choice in turn. The figures are from `go test -v ./internal/control/placement`, for 60 nodes in 6 racks. The risk is that five
random deaths make some shard wait: it loses all three replicas, or its owner, a follower and two witnesses. It has 40,000 samples, so about ±0.15 points.

| | Three feeds | Two feeds |
|---|---|---|
| Risk; with three feeds it was 3.0%, for 80 copysets | 2.2% | 2.1% |
| After growth from 3 nodes, and 10 removals and additions | 2.3% | 2.1% |
| While one node is away; five | 2.7%; 4.1% | 2.6%; 4.3% |
| Copies when a node fails; when it returns (its share is 205) | 205; 205 | 205; 205 |
| Copies for a 61st node; a removal; growth from 48 | 307; 419; 2,656 | 258; 341; 2,768 |
| Replicas of a node, with 60 nodes; 59 | 204-205; 174-238 | 204-206; 147-269 |

The last two rows are the price. With three feeds the old planner copied 247 for a 61st node, and it kept replicas within 15%. Now uneven feeds leave
a few nodes in four copysets instead of three. A cost for a copy of 3%, 6% and 10% of a share made a removal copy 543, 419 and 355 replicas, and left at
most 231, 238 and 247 on a node. We took 6%. The tests' bounds rose with that: a node's replicas after a change from 1.15 or 1.2 times the mean to 1.33, and the
copies for one node from 1.6 shares to 2.1. Within each of three uneven feeds, replicas still deviate by under 15%; with two uneven feeds, by up to 27%.

By calculation, and not built: two copysets for each node would give a risk of 1.5%, but only four successors for a failed node's load. Copysets that
witness each other would save under 0.3 points.

## Wrong guesses

| Guess | What happened |
|---|---|
| One learner is enough | A move to another copyset would take three epochs, with misplaced steps between. With three learners it takes one |
| Spread substitutes as evenly as possible | Replicas stayed within 1.04 times the mean, but each substitute is a new copyset. The risk with five nodes away was 6.5% |
| Balanced owners have many successors | A node owned mostly in one of its copysets, so one peer inherited up to half of its shards |
| Feeds outrank balance | Of three early nodes, the one alone on its feed owned every shard |
| A ranking of substitutes converges | Owner and replica limits interact, and random histories cycled under three versions of it. Substitutes now move only in the update in which members change |
| Rank every node for every role | The repair of a rack took 135 ms at 60 nodes and 1.3 s at 600. With a sample of 64, and witnesses that stay, it takes 64 and 95 ms |
| Checkpoints bound the history | They did not keep up with owners that changed every few seconds. After 44 rolling kills a shard had 110 configurations, and outages reached 20 s |
| A follower has a gap or has none | When both had one, the less loaded node took over, which is the one that has just restarted. Succession also followed the node IDs, so rolling kills kept hitting the controller, which alone knew the gaps. With merged history but these two faults, a starved machine had an outage of 155 s. With both fixed together, the longest write took 1.4 s |
| Only queued recoveries should move | A recovery queues only after one pass over the streams. With 27 of 30 nodes 20 s late, almost none moved, and readiness took 32 s instead of 14 |

## Measurements

`go run ./internal/testing/restarts SCHEDULE` runs real processes with 4,096 shards, a bucket of 50 to 500 ms, and a read for each write. These are single
runs of `8be9460` on one 32-core machine. Three of the six-node clusters ran side by side. No request failed in any row, and no process exceeded its limit.

| Schedule | Nodes, writes/s | Start to ready | Write p99: quiet, during | Longest request | Largest owned share: peak, end |
|---|---|---|---|---|---|
| `rolling-restart` | 6, 3,000 | 5.3 s | 3.8, 40 ms | 481 ms | 1.20, 1.00 |
| `rolling-kill`, 32 times | 6, 3,000 | 6.2 s | 3.6, 282 ms | 2.1 s | 1.95, 1.00 |
| `crash-loop`, 32 times | 6, 3,000 | 10.3 s | 3.8, 12 ms | 499 ms | 1.26, 1.00 |
| `rolling-restart`, first five nodes | 60, 20,000 | 5.1 s | 4.1, 6.3 ms | 65 ms | 1.10, 1.01 |
| `drain` | 60, 20,000 | | 2.0, 2.6 ms | 37 ms | 1.08, 1.07 |
| `growth` from 48 | 60, 20,000 | 9.5 s | 2.0, 5.1 ms | 78 ms | 1.30, 1.03 |
| `absence` of five for 20 s | 60, 20,000 | | 2.3, 2.7 ms | 233 ms | 1.35, 1.01 |

Status showed no under-replicated shard in the restart, drain and growth of 60 nodes. In one six-node restart it showed 2,048. A repeat that polled every 30 ms
saw a count only once, from a new controller that had yet to hear the others. The map stayed at 17 configurations a shard and about 40 KiB through 32 and
through 43 rolling kills, and at 11 KiB or less through 32 and 75 restarts of one node.

| All nodes stop | Last start to ready | Peak memory |
|---|---|---|
| 30 nodes of 256 MiB, 27 of them 6 s late | 11.8 s | 219 MiB |
| The same 20 s late, on a busy machine | 14.1 s | 217 MiB |
| 6 nodes of 512 MiB on each other's addresses, `--declare-dead-after 5s` | 13.9 s | 421 MiB |
| 6 nodes with 1.1 to 1.2 GB of logs, their limit lowered from 1,536 to 256 MiB, on a busy machine | 72 s; two earlier runs were cut off after 110 and 114 s | 240; 253 and 269 MiB |

The last row is a miss. [Later changes](recovery.md#fewer-passes-over-streams) took it to 36 to 47 s and at most 244 MiB, which still misses 30 s.
A checkpoint before a clean stop of the whole cluster would avoid the passes, but not after a power cut. It is not built.

On 60 separate machines at 60,000 writes/s, with long logs, `b0f132a` took 6.5 to 29 s from a start to readiness. Moves completed at a steady 12 shards a
second or so, which fits a link of 60 MB/s. Backfill now serves the shards that the node will own before the others.

In `qshard-sim scale`, the controller takes 16 ms of CPU a second at 60 nodes and 39 ms at 600: 0.27 and 0.06 ms for each node.

## What a planned change of owner waits for

On 60 machines the longest write took 348 ms in a drain and 486 ms in a rolling restart, against an aim of 100. We timed the phases of 854 takeovers in one
rolling restart of `0cc7c75`: six nodes and 512 shards on one busy machine, at 6,000 writes/s and 3,000 more to one account. The longest write took 124 ms.

| Phase, ms | Median | p99 | The hot shard, with 33,612 entries |
|---|---|---|---|
| Answers and the log's end | 1.5 | 14 | 7 |
| Indexing | 4.4 | 38 | 98 |
| Commit of the start entry, which overlaps indexing | 6.1 | 40 | 17 |

No write waited for a manifest, request IDs or another GET. One list of the hot account took 326 ms, which suggests a GET. So indexing dominates, at 2 to 4 µs
an entry on most long logs, and a log may have 48 MiB. The 60 machines were not profiled.

| Option | Verdict |
|---|---|
| Checkpoint a long log when the next owner is named | Not built. It costs two PUTs a move, and leaves 2 s of writes to index |
| Index the durable entries ahead | Not built. They are never truncated, but 1.5 s of writes remain |
| **Index the whole log ahead, every 50 ms** | Chosen. Equal positions mean equal prefixes, so one comparison at the takeover shows whether the result is usable. After a truncation or a checkpoint it is built again |

Indexing was only one of three causes, which the first measurement after that change showed: on six nodes the longest write was no shorter.

- **Learners filled the links.** A log under 256 KiB was sent in order and unpaced, as to a follower that has missed a little. A drain of one of six nodes
  names 2,048 learners at once, and all writes on those links waited for half a second. An empty learner now starts at the durable point.
- **A shard stayed warm through a checkpoint**, so the first reads after the takeover waited for the manifest and the new table. A learner that is short of memory
  asks for exactly such a checkpoint. The move now waits for the first one. A second one, or a merge, can still cost those reads a GET.

Single runs of `restarts rolling-restart` on 16 cores of a machine that was busy on the others. Each row adds to the one above, along with unrelated changes. No request failed.
Times are in ms. The quiet p99 was 2.1 to 6.1 ms, so small differences mean nothing.

| | 6 nodes, 4,096 shards, 20,000 writes/s: write p99, longest write, longest read | 12 nodes, 816 shards, 24,000 writes/s |
|---|---|---|
| Before | 23, 159, 468 | 8.1, 46, 667 |
| Indexing ahead | 17, 249, 883 | 2.4, 32, 816 |
| Paced learners | 12, 141, 812 | 8.0, 51, 44 |

With all three, at `db11c9d`: single runs on 16 cores, the four six-node clusters side by side. No process exceeded its limit, and no node ended above 1.03 times its share.
No request failed but in the last two rows, which stop every node. The rolling restarts, the drain and the growth left no shard under-replicated.

| Schedule | Nodes, writes/s | Start to ready | Write p99: quiet, during | Longest request |
|---|---|---|---|---|
| `rolling-restart` | 6, 3,000 | 5.4 s | 4.3, 33 ms | 200 ms |
| `rolling-kill`, 20 times | 6, 3,000 | 5.5 s | 4.5, 275 ms | 1.8 s |
| `crash-loop`, 21 times | 6, 3,000 | 10.8 s | 4.0, 13 ms | 377 ms |
| `rolling-restart`, first four nodes | 60, 10,000 | 5.2 s | 9.7, 18 ms | 72 ms |
| `drain` | 60, 10,000 | | 7.0, 14 ms | 72 ms |
| `growth` from 48 | 60, 10,000 | 9.8 s | 6.3, 14 ms | 130 ms |
| `absence` of five for 20 s | 60, 10,000 | 5.2 s | 4.9, 14 ms | 457 ms |
| `cold-start`, 27 nodes 6 s late, 256 MiB | 30, 6,000 | 8.8 s | | |
| `swapped-addresses`, with 10 s until the declaration | 6, 3,000 | 20.4 s | | |

p99 doubles on 60 nodes, against an aim of 1.5 times. The likely cause, which was not profiled, is that all 60 processes adopt each map at once on 16 cores.

On 60 separate machines at 60,000 writes/s, `c65dea1` kept p99 at its quiet figure, to within 1 ms. The longest write took 85 ms in a drain (348 before), 71 ms in growth (351)
and 242 ms in three restarts (486 in eight); with nothing else going on it took 100 to 135 ms. A start took 6.6 to 8.9 s to readiness.

## A learner's flush pinned its stream

Seed 2001345 at `95c8dce`: a learner flushed an entry that its owner was slow to flush, and then its move was cancelled. It heard of no checkpoint any more, and
the map releases only earlier epochs. Its stream could so not be trimmed until the shard's next epoch, which also stops erasure. No commit counts on a learner, so it
now flushes only entries of earlier epochs, which it may have held as a replica.

The first version applied that to a stopping process too. A new epoch then made the entries due after the clean seal, in one biased seed of 1,500. A process that stops flushes everything.

## A survivor did not flush at once

A follower flushes as soon as it suspects its owner. In seed 1000058640 at `df727ed` the map that replaced the owner came first, so the survivor waited for the usual 3 s,
and the next of the rolling kills took it after 2.3 s. P1 permits that loss, but it was avoidable. A replica now also flushes while the map shows an owner as failed and it follows no successor.

## Limits

- A node's last restart in a crash loop pays the quarantine, and so took 10.3 s to be ready.
- With six nodes, every restart changes every shard's epoch twice or more, which raises p99 tenfold on one machine.
- With two feeds, only a replica that is alone on its feed owns. If one feed has a single rack, its nodes own everything.

## Successors, bounds and returns

| Problem | Change | In the simulator (`placement_test.go`), before and after |
|---|---|---|
| The less loaded follower took over, so no cache could be warm in advance | A hash of the shard ranks its copyset's slots. It needs no stored field | Of 20 shards, 10 and 20 went to the successor |
| The oldest process always had the most complete logs, and got every shard | Twice a node's share outranks a complete log | Over 40 of 120 shards after the third kill; at most 40 |
| Each shard moved as soon as it was ready | Moves and durable epochs wait while more become ready | A return took 35 maps in 3.9 s; 4 maps in 9.0 s |
| A paused node fetched its logs again | It keeps their durable parts | 9.0 s; 1.5 s and 3 maps. A restart still takes 8.5 s |
| Backfill took a round trip for each shard | Short logs share the bytes of one reply | 600 logs at 40 ms took 15.9 s; 1.4 s |

On 12 real nodes, a pause and its return took 10 to 16 maps before, and 5 to 10 after. The batch is the price: a restarted node's shards also wait for its followers' logs.

The first bound counted only the available nodes, and so allowed 2.4 shares while two of six restarted. It is still exceeded while half of the nodes are away.

Six nodes with 4,096 shards shared two cores, and each was killed and restarted once, 3 s apart. Each cell is one run, on a machine whose load average was 60 to 137:

| Writes/s, and as many reads | `423436e`: most shards on a node; longest outage of an account | With the final bound |
|---|---|---|
| 10,000 | 3,096; 8.6 s | 1,365; 4.7 s. 1,837; 7.4 s. 1,484; **37.5 s** on the busier machine |
| 14,000 | 1,933; 38 s | 1,427; **20 s**. 1,369; **41 s** |
| 16,000 | 3,338; 54 s | 1,410; **47 s** |

So starved nodes can still miss 15 s. No shard read the bucket later than 13 s after the last kill, but refusals went on, and an outage counts those.
The faster backfill, in the second run of the first two rows, made no difference beyond the noise. `qshard-check run rolling-kill` with ten kills and about twice
the first row's writes on those cores, before the final bound, had an outage of 97 s and marked running nodes down.

## Copysets for uneven feeds

The tests again bound a node's replicas to 1.2 times the mean, and the copies for one node to 1.6 shares, or 326. Figures are for the removal of one of 60 nodes:

| | Three feeds: copies, most replicas | Two feeds |
|---|---|---|
| Before | 419, 238 | 341, 269 |
| A steep cost beyond 1.18 times the mean | 422, 238 | 396, 252; owners became unbalanced |
| That, and a copy costs 35% of a share | 332, 246 | 393, 247; worse still |
| A node in a fourth copyset shares its slot with another node | 373, 231 | 316, 243 |
| **That, a copy costs 10%, and successors are preferred** | 301, 237 | 312, 243 |

No cost function could do it, because a shard that leaves a copyset needs two copies. A variant of the copyset needs one. Variants are stored, so they need cluster version 3.
