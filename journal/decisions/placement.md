# Placement

This is the planner of `4fab224`, which has its code and tests. [Restarts and moves](restarts.md) says why and how it was replaced.
Only [the last section](#moves-between-full-members) is about the present one.

## Problem

Place 4,096 shards so that five simultaneous deaths rarely take all three replicas of a shard, nodes are balanced,
and one node's departure or arrival moves about its share. The controller is replaceable, so the planner may remember
nothing. Few copysets and good balance pull against each other: with 8 peers a node has 4 copysets of 51 shards, so
moving a whole copyset shifts 25% of a node's load, and moving part of one creates another copyset.

Figures are for 60 nodes, 6 racks, 3 feeds and 4,096 shards unless stated. A node's share is 205 replicas and 68 owned
shards. Each history is one seeded run of the planner alone, not of a real cluster. Two risks are estimated from
100,000 or 300,000 samples of 5 deaths (about ±0.1 points at 2%):

- **Replica risk**: some shard loses all three replicas.
- **Witness risk**: some shard loses its owner, one follower and two witnesses.

`go test -v ./internal/control/placement` prints the figures of the final planner. Variants were temporary edits of it.

## Choice

Group the shards by replica set, and descend on one cost: squared imbalance of replicas and owners, plus a charge for
each copyset membership, plus a charge for each replica copied. Rack and feed violations rank before the cost. A move
transfers some or all shards of a copyset to a set that differs in one node. The cost depends on the assignment only,
so a transfer that the budget interrupts is simply the most attractive one in the next call.

Considered and not built: a target layout computed from the node list alone. It cannot drift, but with equal intervals
on a ring one added node shifts every boundary, and an order of insertion is not available from IDs.

## Replicas

| Construction, new cluster | Copysets | Peers | Replicas per node | Replica risk |
|---|---|---|---|---|
| Random per shard, on three feeds | 3,227 | 40 | 176-246 | 54.5% |
| Greedy copysets, 4 per node (chosen) | 80 | 8.0 | 204-207 | 2.3% |
| The same with two feeds, one copyset owned per node | 60 | 6.0 | 204-207 | 1.7% |

Each row below changes one thing from the first. The history is one death and return, a rolling restart by drain, then
40 rounds of 1 to 5 deaths and returns. The last four columns describe the end.

| Variant | Copies: death, return | Copies in the 40 rounds | Copysets | Peers | Replicas | Replica risk |
|---|---|---|---|---|---|---|
| First version: two-step transfers, `movementCost` 0.1 | 238, 299 | 75,689 | 92 | 8.5 | 191-215 | 2.7% |
| No membership costs | 273, 275 | 63,751 | 751 | 30.1 | 199-210 | 18.8% |
| `membershipDeviationCost` 0.003, not 0.001 | 238, 330 | 78,519 | 87 | 8.2 | 191-215 | 2.5% |
| `movementCost` 0.03 | 368, 432 | 100,688 | 86 | 8.3 | 198-210 | 2.5% |
| `movementCost` 0.15 | 204, 270 | 67,194 | 92 | 8.6 | 185-221 | 2.7% |
| A repair never divides a copyset | 340, 259 | 79,020 | 87 | 8.2 | 192-217 | 2.5% |
| One-step transfers only | 204, 274 | 66,656 | 98 | 9.3 | 182-226 | 2.9% |

**Wrong guess: two-step transfers are needed.** Copysets that share one node cannot merge in one step, so I expected
their number to creep up without transfers through an intermediate set (commit 32f5cc9 has them). It does not: after
60, 120, 180 and 240 rounds of failures, one-step transfers left 94, 83, 91 and 90 copysets, against 86, 84, 91 and 92
for two-step transfers (tuned to `movementCost` 0.15 and deviation cost 0.002). With two feeds they do help: 88 to 96
copysets against 106 to 115. They were removed, because they need more calls (about 1,060 against 760 per 60 rounds),
mix witness sets more (witness risk 3.2-4.5% against 2.2-2.6%), and raise the cost halfway, which weakens the argument
for convergence.

With one-step transfers, `movementCost` 0.1 left an added node with 168 replicas. The final 0.06 gives it 174, for 247
copies instead of 208; the mean of its feed is 195.

| Final planner | Copies | Owner changes | Peers, mean (range) | Replicas | Owned | Replica risk |
|---|---|---|---|---|---|---|
| Restart before any repair | 0 | 137 | 8.0 (7-8) | 204-207 | 67-69 | 2.3% |
| Death | 204 | 114 | 8.3 (7-10) | 204-230 | 68-71 | 2.5% |
| Its return | 277 | 173 | 8.2 (7-10) | 202-209 | 66-70 | 2.5% |
| A 61st node | 247 | 177 | 8.2 (7-10) | 174-209 | 65-69 | |
| Rolling restart by drain | 34,917 | 21,276 | 8.8 (6-13) | 191-222 | 66-70 | 2.8% |
| 20 rounds of 1 to 5 deaths | 34,738 | 19,217 | 8.2 (6-12) | 186-218 | 66-70 | 2.5% |
| Growth from 48 (at least 2,458 copies) | 2,907 | 1,386 | 7.1 (4-10) | 192-227 | 65-71 | 2.3% |
| Two feeds: rolling restart | 37,782 | 27,955 | 9.7 (6-12) | 188-221 | 61-72 | 3.0% |
| Two feeds: 20 rounds of deaths | 37,419 | 28,209 | 10.4 (7-16) | 183-229 | 60-74 | 3.3% |
| 600 nodes: death | 20 | 12 | 8.0 (7-10) | 20-23 | 6-8 | |

## Witnesses

| Construction, new cluster | Witnesses per owner | Shards witnessed | Witness risk |
|---|---|---|---|
| Random per shard, random replicas | 48.9 | 175-237 | 19.7% |
| Random per shard | 46.8 | 181-234 | 16.6% |
| One per owner and rack | 4.9 | 153-273 | 1.4% |
| One set per copyset (chosen) | 9.6 | 204-207 | 0.7% |
| Pairs of copysets witness each other (72 of 80 paired) | 11.0 | 102-257 | 0.4% |

A set per copyset halves the risk of a set per owner, and stays intact when the owner changes. Pairing is better
still, but any replica move breaks a pair, and the gain is small beside the 2.3% replica risk. Being a replica peer
only breaks ties, after spread and duty, so most witnesses are additional connections.

If a valid witness is never replaced, sets mix as shards change copyset, a node that returns or joins gets no duty,
and a cluster that grew from a few nodes keeps its first witnesses. `MayMoveWitnesses` lets optional moves fix that,
for 55% to 82% more epochs over these histories, and no more copies. It is off by default; turn it on unless epochs are
scarce. The table has the value without it, then with it.

| History | Epochs | Shards witnessed | Witnesses per owner | Witness risk |
|---|---|---|---|---|
| Rolling restart | 61,652; 99,965 | 0-381; 171-246 | 15.8; 11.8 | 1.75%; 0.83% |
| 20 rounds of deaths | 53,682; 91,313 | 0-456; 168-240 | 15.8; 10.8 | 1.86%; 0.76% |
| Growth from 48 | 3,208; 5,852 | 0-256; 169-256 | 8.7; 8.9 | 0.68%; 0.66% |
| Growth from 3, one node at a time | 23,631; 36,579 | 0-3,782; 162-310 | 3.5; 7.5 | 0.44%; 0.56% |

I expected duty within 40% of the mean with the switch. The last row reaches 51%, because duty moves in whole copysets.

## Epochs after a fault

The figures above precede these changes. A trace of the planner under Zipf load showed that half of the optional epochs changed only
witnesses: a moved copyset kept witnesses in the wrong racks, and each call then replaced one of the three. Each row adds to the one before, and
counts the optional epochs until nothing moves, after the deaths and after the return.

| Change | 1 node | 5 nodes | A feed of 20 |
|---|---|---|---|
| None | 124, 752 | 1,631, 3,455 | 3,496, 12,699 |
| Replace all of a copyset's witnesses in one epoch | 124, 752 | 1,667, 3,064 | 3,496, 11,740 |
| Choose a new copyset's witnesses in the epoch that moves it | 124, 701 | 1,350, 2,162 | 3,340, 6,095 |
| `ExpectsReturn`: no balancing of replicas or witnesses while the nodes are absent | 48, 701 | 124, 2,724 | 1,382, 6,133 |

The last row makes the return of five nodes dearer, and the sum smaller. Its 1,382 give each shard the owner that is alone on its feed. While the feed
is absent, the busiest node has 12,597 requests/s instead of 9,556. The first two changes take the four histories above to 85,770, 68,155, 3,280 and
23,722 epochs, with a witness risk of 0.54% to 0.89%.

## Load

Ordinary shards weigh exactly one, so noise on them moves nothing. Only load above twice the mean adds weight, and
only on a node above 2,500 requests/s. A move must be an improvement for any error of ±15% in that excess.

| Zipf 0.99, 180,000 requests/s, hottest shard 9,161 | Busiest node | Changes | Changes in two runs of 200 samples with ±10% noise |
|---|---|---|---|
| Counts only | 12,018 | | |
| Three feeds, no uncertainty interval | | | 2,398, then 2,377 |
| Three feeds | 9,161 | 282 | 69, then 2 |
| Two feeds, owner swaps only | 11,559 | 0 | |
| Two feeds, hot load in the transfer cost | 9,502 | 1,043 | 171, then 30 |

With two feeds only one replica may own a shard, so swaps do nothing and ownership must move by replica transfers.
At 20,000 requests/s, or with an even load and ±50% noise, nothing moves.

## An owner alone on its feed

The figures for two feeds above precede these changes. With two feeds, a shard is **exposed** while its owner shares a feed with a
follower, because a write can then be acknowledged on one feed. A promise check found 27 exposed shards when a feed died. Counting
them in every plan showed three sources, and that the cure, a promotion of the lone member, waited for the move budget. The
controller withholds that while 384 shards are unsettled, as they are after any death.

| Shards that become exposed | By the repair, before | After | By rebalancing on the return, before | After | Copies on the return |
|---|---|---|---|---|---|
| One node dies | 69 | 69 | 96 | 0 | 267; 358 |
| Five nodes | 341 | 273 | 532 | 0 | 1,146; 1,300 |
| One rack | 684 | 684 | 686 | 0 | 2,050; 2,732 |
| Two racks of one feed | 3,414 | 3,414 | 3,753 | 0 | 4,500; 5,979 |
| One of three feeds | 1,366 | 0 | 0 | 0 | 4,654; 4,520 |

**Transfers.** One that replaces a follower by a node on the owner's feed now promotes the other follower in the same epoch. One
that replaces the owner is harder, since the new member has no data. Each row changes only transfers. The history is 20 rounds of deaths.

| Replacement of an owner | Copies | Peers | Owned | Replica risk | |
|---|---|---|---|---|---|
| One step, exposed until a promotion | 37,419 | 10.4 | 60-74 | 3.3% | |
| Forbidden | 39,251 | 11.6 | 53-80 | 3.8% | Noise in the load kept shards moving |
| Two steps, each of which promotes a member with data | 43,987 | 10.8 | 58-77 | 3.3% | Plans cycled |
| Two steps, priced as two copies (chosen) | 41,018 | 10.5 | 55-77 | 3.3% | |

With all changes the history has 44,300 copies, 9.5 peers, 58-79 owned shards, a risk of 3.1% and 10% fewer epochs. The return of
one node, after rebalancing without it, takes 447 copies instead of 285, so the test's bound with two feeds rose from 1.6 to 2.4 shares.

**Wrong guess: the second step is always the most attractive transfer.** The tests' seeds converged, but 1 to 5 of about 100,000 more
cycled. The causes were a first step taken to lower a violation, a second step whose node was not among the candidates, and a transfer
that gained only if complete but exceeded the budget. Keeping concurrent two-step transfers on separate nodes did not help, and was
removed. With the three causes fixed, 186,200 seeds converge. That is evidence and no proof.

The first step also put both followers in one rack, which a real cluster reported as 48 misplaced shards. It may now do so only on a
feed with one rack, where an added node would otherwise never get a shard.

**Repairs** now choose the feed that leaves the owner alone, which divides a copyset by owner. After the loss of one of three feeds,
that saved 1,366 promotions but raised the peers from 10.3 to 12.0. A charge of 0.003, 0.01 or 0.03 for each new peer gave 9.4, 9.0
or 8.7. The first is used; the second unbalanced the owners in one history. Repairs also price hot load now: without that, the
replacement of a hot shard's owner was the owner of another hot shard in 2 of 11 cases.

**A dead, restarted or draining owner** leaves two members with data on one feed, and one of them must own. Considered and not built:

- Two new followers at once. Nothing is exposed, but the epoch keeps one member, so it needs a second map write, and it drops one of
  the two copies of the log during a failure.
- Two new followers in the next epoch. It needs a second copy, and leaves the dead node's shards on two peers.
- A drain in two steps, like a transfer. It doubles the epochs that a stopping node waits for.

Instead the promotion of the new follower no longer waits for the budget: a call makes up to 128, as soon as that follower has no gap.

| 18 processes, 2,048 shards, 3,000 writes/s; three runs side by side | Before | After |
|---|---|---|
| Two nodes are killed: time until the last of 228 misplaced shards is gone | 6.8, 6.9, 7.1 s | 2.9, 3.7, 4.2 s |
| The same, in shard-seconds | 965, 1,015, 895 | 445, 412, 420 |
| They return, in shard-seconds | 412, 466, 469 | 0, 0, 0 |

These runs precede the last two fixes of cycles. A call without a budget now builds the layout, to look for promotions.

## Time

`go test -bench . -cpu 1 ./internal/control/placement`, one run on a shared AMD EPYC machine.

| One call | 6 nodes, 2 shards | 60 nodes | 600 nodes |
|---|---|---|---|
| Nothing to do, no budget | 2.7 µs | 0.69 ms | 1.4 ms |
| Nothing to do, with a budget | 6.2 µs | 1.9 ms | 7.7 ms |
| Repair of one dead node | 3.0 µs | 1.1 ms | 2.0 ms |
| Rebalancing for an added node | 5.0 µs | 2.4 ms | 7.3 ms |
| New cluster, once | 10 µs | 6.3 ms | 312 ms |

Rebalancing at 600 nodes first took 108 ms, as it searched every copyset again after each transfer. A call now stops
searching once it has moves to emit and has examined 400 copysets.

## Limits

- With two feeds, balance is coarser (about 20%), and two hot shards with one owner are not separated.
- With two feeds, a shard is exposed from the death, restart or drain of its owner until a promotion. So is one whose followers' feed
  has only one rack left, because racks rank before feeds.
- Where a rack spans feeds, the best spread can be more than one step away, and is then not found.
- A cluster that grows one node at a time from 3 ends with 5.5 peers a node, so a death spreads over fewer successors.

## Moves between full members

No member may own over twice its share, so a move to a full one waited until that had handed off the shards which it held for others. The argument against
deadlock was that not all members can be above their target. With a node down they can, and six simulator seeds never became ready. The limit for substitutes,
175% of the mean of the running nodes, could also exceed the bound, so some goals were out of reach.

`TestShardsReturnWhileAnotherNodeIsDown` takes down two or three of 4 to 7 nodes with 3 to 16 shards, and returns all but one.

| Option | Histories that deadlock |
|---|---|
| A full member waits while it is above its target | 22 of 1,000 |
| Above the shards whose future owner it is | Not counted: rolling kills gave a node 201 shards against a bound of 200 |
| The same, up to the limit for substitutes (commit `6241b43`) | 3 of 1,000 |
| **It always waits, unless nothing else is pending. All blocked moves then share one map** | 0 of 30,000 |

The last rule needs no estimate of a goal: once every pending move is ready and blocked, making them all takes each member exactly to its goal. So the bound
is now only as good as the goals. Each row adds to the one before:

| Goals | Histories of 30,000 that end above the bound |
|---|---|
| Unchanged | 1,438 |
| The limit for substitutes is at most the bound | 490 |
| A returning node's own shards count before it is chosen as a substitute for others | 1, with 5 shards against 4 |

I had expected the second row to suffice. But shards are planned in order, so a node that had just returned looked empty, and got substitutes' roles before its own.
The counts leave out clusters without witnesses and those whose target is uneven, where an owner that is alone on its feed outranks the bound.
The price of the rule is that a blocked move also waits for unrelated ones, and for every recovery.
