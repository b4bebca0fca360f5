# The black-box checker

## Problem

The simulator cannot see the event loop, the sockets, the S3 client, the HTTP layer or the Go client. A checker on real
processes must find wrong answers in all of them, and must not pass because it failed to look.

## Decisions

- **Revisions are part of the model.** Each state holds the writer and revision of four keys and of the account, so
  one search checks linearizability, batches, conditions and revision order together. The search is exponential in
  writes with unknown outcomes: 60 of them time out in the unit test. So such a write takes the revision at which a read
  saw it, and an account is retired after 100 operations or 8 open writes. 872 accounts with 53,000 operations were then read
  back and checked in 0.3 s.
- **A third client ignores the map.** The Go client leaves a replaced owner at once, so it rarely asks a stale owner
  anything after the takeover. A fifth of the attempts go straight to the current or previous owner, past the proxies,
  and wait up to 30 s in a paused node's socket.
- **Flush age comes from the stand-in's files.** Reading segments through S3 would suffer the injected faults and use up
  the request limits under test. The cost is a dependence on the stand-in's file layout.
- **A loss needs a reason and a report.** A loss report alone excuses nothing, or a cluster could pass by reporting.
  The faults must also have destroyed the holders within the flush deadline.
- **HTTP retries are the checker's own.** `net/http` replays a request that has an `Idempotency-Key` header, and a
  replay's refusal would hide an applied first attempt. The header is therefore sent in lower case.

## Proof that it can fail

Each defect was planted alone in the node. One run each: 6 nodes, 32 shards, 500 writes/s.

| Planted defect | Scenario | Result |
|---|---|---|
| Reads are answered without confirmation or commit | `pair-return` | 12 violations, among them non-linearizable histories and a read of a refused write |
| Writes are acknowledged before any follower has them | `pair-return` | 138 violations, among them acknowledged revisions in no segment |
| A duplicate request is applied again | `last-holder` | 98 violations: two revisions under one request ID |
| Followers do not flush by age | `isolated-owner` | A write stayed unflushed for 11.2 s |

Real loss is seen too: with three paused replicas declared dead, 51 writes were missing, all within the 11 loss reports.

## First results

One shared 32-core VM; 9 or 12 nodes, 128 shards, 1,000 writes/s, the stand-in at 50 to 500 ms. No run had a wrong answer
or an unreported loss. Silent pair deaths were writable again after 1.3 to 1.9 s. Outside bucket outages the oldest
unflushed write was 3.5 s. Three runs failed:

- `backlog`: with 2 s PUTs a quarter of normal writes were refused, from 3 s after the change, in two runs of two.
  A later build refused none.
- `follower-fault`: in one trial of three, p99.9 was 950 ms against 7 ms. Shards were being moved at the time.
  Four trials on a still map, with 32 shards and a faster bucket, gave 6 to 14 ms. The cause is not established.
- `pair-death`: after the final restart an idle client kept asking a former controller, and never saw the cluster
  ready. The client now fetches routes before administrative calls.

Wrong guess: a trial was to wait until rebalancing had ended. That took 70 s after two of nine nodes restarted, so the
wait is now bounded by `--rebalance-wait`, and faults may strike while shards move.

## A declaration is not yet a death

Two of four 15-minute random runs stopped because a node that had been declared dead never exited. The checker had resumed it 1 s
after the request was accepted, while the map's PUT was delayed by a bucket fault, and the cluster rightly dropped the declaration.
The checker now waits until status shows the node as dead, as `qshard declare-dead` does.

## Slow links

The [promise check](../measurements/promise-check.md#the-p5-violation) saw a 17.9 s outage with no suspected node, and guessed at a backlog on one
node's connections. Every link fault here was a cut, so no scenario could show that. `slow-links` limits each selected link to about a
quarter of its traffic, in chunks of 1,400 bytes: frames keep arriving, each later than the last. The connections between two parties
share the limit, so a reconnection gains nothing.

One run each: 12 nodes, 256 shards, 2,000 writes/s, 10.7 kB/s a link. A fault lasts 25 s, and 15 s more if a shard is unwritable.

| Slow links | `4bfab77` | `240faff`, with the fix |
|---|---|---|
| An owner's, to all peers | 22 shards unwritable for all 40 s | longest outage 4.9 s |
| An owner's, to two followers | 5 shards, all 40 s | 4.8 s |
| All of a node that has just taken over | 23 shards, all 40 s | 5.0 s |

Status called the unwritable shards `serving`, as in the promise check. Nothing was lost. That makes the guess plausible, but does not
prove that this was the cause there.

The first version held a fault until every shard was writable, so the first failure ended the run after 115 s and hid the other two
cases. It did find another bug: late heartbeats held the slow node's cluster time back, and after 80 s it refused valid request IDs as
a minute ahead. `6e1e5aa` fixes that; the present version of the scenario is too short to reach it.

## A stale acknowledgement after the loss report

One `false-death` run on `4bfab77` failed with two revisions under one request ID. Three falsely declared replicas had resumed, and in
the 40 ms before they exited they acknowledged a write that waited in the owner's socket. The guarantees permit that, but the checker
excused only histories that began before the loss report, and this one began after it. It now also excuses a history that overlaps the
time from resumption to exit, only on a shard that had to wait and has a report.
