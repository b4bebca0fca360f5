# A thin client: credits and pushed routes

## Problem

The client inferred congestion from its replies ([before](client-overload.md)), and fetched all routes whenever a node had owed a reply for 50 ms
([before](client-retries.md)). With 1,500 clients, a pause of 3 s kept the cluster slow for 38 s. The simulator had a client of its own, and could not see that.

Routing, queueing and retries are now one state machine, `internal/dispatch`, which the Go client and the simulator both drive. The node's half is `core/sessions`.

## Credit

| Option | Outcome |
|---|---|
| Credit returns with the reply | Not built. Cold reads would hold it, so each kind of wait needs a further frame to release it |
| It returns when the node reads the frame; a window is 50 ms of that connection plus a share of 1 MiB | Three times the capacity of slow simulated nodes gave a p99 of 4.7 s. No connection reached the rate at which it counted as busy, so each kept the whole MiB |
| Every active connection counts, and grants can be withdrawn | 583 ms |
| A pool of 256 KiB | 210 ms. But on 60 machines, whose links stall for 100 to 400 ms, up to 2,100 calls failed in a run without a fault. `TestStallingNetworkIsNoOverload` failed 1,361 |
| Small windows only while the loop is 90% busy or the admission queue stands, and the client sheds only if the grant says so | 183 ms, and no failure in that test. But six real nodes on two cores gave an accepted p99 of 1,139 ms |
| The pool regrows gradually | 429 ms on those nodes |
| **25 ms and a pool of 128 KiB** | 98 ms simulated. 290 ms on those nodes, which misses 250, with 122% of the highest sustained rate served |

The real figures are single runs of `qshard-check run processor-overload --nodes 6` on a shared machine.

Wrong guess: that a standing queue in the client means overload. Only the node can tell its own slowness from the network's.

A grant for each eighth of a window raised the reads and writes of 2,000 light clients from 3.4 to 5.2 a call. Grants now wait for half a window.

## Routes

A client subscribes at one node. Every node pushing to every client was rejected by arithmetic: with 1,500 clients and six nodes, one failover would send 6 MB. A difference names its base by a
digest, because nodes skip map versions.

The first version still asked another node after 50 ms of silence, at most twice a second, for a reply of 38 bytes. The simulator showed that the frames count, not the bytes:

| `TestManyClientsRecoverFromPausedNode`, 2,000 clients | p99 after the pause | Control bytes |
|---|---|---|
| That version | over 2.7 s and rising, at a quarter of the throughput | 22% |
| **250 ms for the source, 1 s for other nodes, and then a pause of 20 times the answer's latency** | 6 ms, as before it | 2% |

It also found two ways to miss a failover: short deadlines reset the silence of a node that was being dialed, and an endpoint can be another name of the dead owner.

Six real nodes on two cores with 4,096 shards, 2,000 clients and 7,000 calls/s; one run each on a shared machine:

| Median / p99, ms; MB/s | Before | First 3 s after the pause | Next 8 s |
|---|---|---|---|
| `423436e` | 0.7 / 7.7; 7 | 362 / 761; 263 | 198 / 597; 358 |
| Now | 0.8 / 8.3; 7 | 1.1 / 205; 8 | 0.8 / 102; 8 |

`qshard-check run many-clients --nodes 6` gave a p99 of 5.3 ms from 3 s on, against 3.4. With `--shards 4096` on a quiet machine it gave 45 against 6.2 and 40 against 12, which misses twice
the normal. The pause caused 4.1% and 4.5% of the bytes. The likely cause of that tail is the shards' return, for which one map began 1,825 epochs on the same two cores.

## Retries

One backoff serves calls, dials and routes. Each node and cause has a budget that only accepted retries refill; before, every success did, so ordinary traffic paid for retrying refused reads.

| Longest wait in `TestBacklogOfHotAccountBoundsEveryWait`, s | Outage of 4.2 s | 1.5 s | 1.5 s, fast successor |
|---|---|---|---|
| `423436e` | 6.7 to 7.3 | 4.6 to 5.6 | under 2 |
| The budget alone | 37 | 35 | 2.8 |
| New calls queue behind their account's retries, and fail fast once those are 2 s old | 8.1 | 6.8 | 1.5 |
| **A refused retry rejoins its account's waiting calls without a backoff** | 6.8 | 5.1 | 1.5 |

Failing every refusal at once failed 2,617 writes of hot accounts in a storm on 60 machines, so the first 2 s of a series are retried, up to 1 MiB. The same allowance for reads from the bucket
raised the p99 of local HTTP calls in `bucket-flood` to 802 ms, so theirs is 32 KiB. Two runs then gave 9.2 against 5.6 ms and 7.7 against 2.5.
In the flooding Go client they gave 8.9 against 3.1 and 5.7 against 1.6, which misses twice the normal. Its median rose by 0.75 ms in the second, probably because a busy client batches.

## Batches

| Option | Outcome |
|---|---|
| The caller writes; a connection holds calls while it has fewer than are in flight | Nearly nothing was held. One asynchronous caller fell from 380,000 to 73,000 writes/s to 60 nodes |
| A fixed millisecond above some rate | Not built. Eight callers that await their replies would fall to 8,000 calls/s |
| **One batch for all connections, which ends at 7/8 of the recent concurrency** | Below |
| Synchronous callers wait for the one mutex | 2.8 to 3.0 µs a write with 1,024 callers; **1.5 to 1.7 if they leave the call to its holder** |

`go test ./client -run '^$' -bench 'Put|WriteAsync' -cpu 8`, with scripted nodes that answer at once. Medians of three alternating runs on a quiet machine, at `25201c4`:

| | CPU a write, µs: `423436e` | Now | Writes/s: `423436e` | Now |
|---|---|---|---|---|
| One caller | 113 | 115 | 7,300 | 7,300 |
| A goroutine a call, 30,000/s, 6 and 60 nodes | 29.6, 38.0 | 20.0, 37.0 | | |
| 120,000/s | 15.3, 24.4 | 12.1, 19.6 | | |
| 8, 64 and 1,024 waiting callers | 53, 15.7, 4.9 | 50, 12.7, 5.3 | 43,000, 286,000, 1,480,000 | 28,000, 156,000, 740,000 |
| One asynchronous caller, 250,000/s, 6 and 60 nodes | 2.9, 7.4 | 3.4, 9.2 | | |
| The same with no pause | 4.0, 11.5 | 3.6, 8.1 | 740,000, 530,000 | 450,000, 320,000 |

So one state machine costs one `Client` up to half of its peak rate. Against six real nodes, in one run on a shared machine, 1,024 callers got 195,000 calls/s against 180,000, 64 got 30,000 against 38,000, and
54,000 calls/s cost 18.7 µs each against 27.0. Since these runs, a batch of up to eight callers ends at half of them.

On 60 machines with 20 clients, four alternating runs varied only a fixed interval. The write p99 was 43 to 47 ms for 1 ms, 40 to 45 for 4 ms, and 35 to 43 for 8 ms, with equal medians. So the interval
now grows slowly toward the fastest recent call, from 1 to 8 ms, if that gives each connection about a call. That rule itself has not been measured there.

## Constants

These are the values to tune, without buffer sizes and batching.

| | Count | Names |
|---|---|---|
| Before | 41 | 15 in `window.go`, 11 for five backoffs, 4 for the retry budget and queue, 6 in `monitor.go`, 5 for routes |
| Client | 21 | `suspicionDelay`, `pingDelay`, `SilenceTimeout`, `minUploadBytesPerSecond`, `searchPauseFactor`, `promptReplyTimeout`, `backoffDivisor`, `minBackoff`, `maxBackoff`, `retryTokenInterval`, `tokensPerAcceptedRetry`, `maxRetryTokenCount`, `burstDuration`, `backlogDrainDivisor`, `maxBacklogAge`, `maxBucketBacklogCost`, `overtakenInterval`, `FullWindowBytes`, `maxNetworkRoundTrip`, `maxLeaderCount`, 64 paused accounts |
| Node | 10 | `saturationInterval`, `idleDivisor`, `creditInterval`, `overloadedPoolBytes`, `minWindowBytes`, `grantBytes`, `poolGrowthInterval`, `poolShrinkFactor`, `maxPressure`, `retainedRoutesCount` |

With [the node's other 49](flow-control.md#the-constants-after), there are 80 instead of 120, which misses the aim of 60.
That omits later bounds in other files, such as `FetchWindowCount` and `receiveTurnTimeout`.

## A retry budget that never refilled

On 60 machines the hottest account's reads stayed at exactly 40 a second for minutes after its node had stopped refusing them. New calls queue behind an account's
retries, and each token went to the oldest call, which expired before its reply and so earned no further token. A call that is about to expire now yields to later ones
of its account. We did not refill the budget for an expired attempt instead, because a node that still refuses would then get every call once.

## A retry budget that a lasting overload never refills

On separate machines, some fail-fast calls [waited 16 s](../measurements/where-the-time-goes.md#what-stands-in-the-way) for an overloaded node, while most were refused at once. The refused calls of an overload's first 2 s are retried, up to 1 MiB,
and a call that had been retried once never failed fast again. A refused retry costs a token and an accepted one earns two, so a node that refuses over half of them leaves the budget near its 40 tokens a second.

In the client's model, a node that refuses three calls in four kept a call waiting for 58 s. A fail-fast call now fails once the node has refused it as overload for 4 s.
A call with an ambiguous attempt still waits, because only a retry can settle it. Tests: `TestFailFastCallWaitsBoundedTimeForOverloadedNode` and `TestAmbiguousCallOutlastsOverload`.
