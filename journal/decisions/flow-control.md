# One flow control

This is the node's half; [the thin client](thin-client.md) is the other. All figures are from a machine that other jobs kept at a load of 40 to 120,
and are single runs unless several are listed.

## Problem

A request could wait in five queues, fairness was written four times, and the memory limits added up to more than the heap, so a guard sampled the
runtime. Rolling kills on two cores broke P5, accounts were not charged for GETs, and a refusal said neither whose fault it was nor when to return.

## Choice

- **One queue**, `limiter.FairQueue`, replaces pacing and parking. A flow is an account's writes, its reads from one connection ([now from all](#an-accounts-reads-are-one-flow)), or a recovering shard.
  A node that keeps up never touches it. Like CoDel it tells a burst from a standing backlog by time, but it estimates the wait from the
  service rate, because the age of the oldest request lags.
- **GETs** wait in the bucket's scheduler, in the same type of queue. Only a task knows that a read needs the bucket, and returning it to the loop
  would repeat its disk reads. So there are still two places to wait.
- **One budget.** Inherited logs are counted exactly, by the index of the takeover, instead of for 30 s. Segments in flight and the engine's buffers
  are charged to it, and a recovery that waits for memory stops new writes. Static limits for each kind of table buffer were not built: they add up to 1.9 times
  the memtables on a small node, and halving them would slow merges and the fill all the time. Reserving for HTTP costs a node of 1 GiB an eighth of its memtables.

`TestScenarioRollingKillsWithFullMemoryKeepFailoverDeadline` misses P5 on `423436e`. In `TestScenarioExcessOfOneAccountIsRefusedAtOnceAndEndsWithIt`, that version takes 1.1 s
to serve a flood's write and 1.0 s to refuse one, against 250 ms and a round trip now.

Without the heap guard, the write floods of `qshard-check storage overload` peak at 110 of 128 MiB and 220 of 256 MiB.

## Rolling kills on two cores

Six nodes of 1 GiB with full memtables take 10,000 writes/s, and each is killed once, 3 s apart. With the two cores to themselves the longest outage is 1.9 s.
The table has the stand-in and the load on those cores too.

| Each row adds to the one before | Longest outage, s |
|---|---|
| `423436e`, where one node came to own 4,061 shards | 56 |
| The queue, the budget, and no owner above twice its share | 47, 27, 28 |
| Eight reads of a peer in an iteration; reports paced by their size; no eviction during takeovers (not timed apart) | 17.6 |
| The thin client, and other changes meanwhile | 33, 7.9, 39, 27, 23 |
| Not kept here: twice the window for stream reads | 16.6, 23 |

Wrong guess: that memory was the whole cause. Once no recovery waited for it, slow iterations limited each link to one read of 256 KiB, so fetches crawled,
heartbeats queued behind them, and the new owner was evicted for slow links. **These runs still miss P5.** Once backfill falls behind, a third of the shards
download whole streams for 10 to 14 s, and the profile is flat: clearing pages takes 10 to 16%, and the sweep 7%.

## A flood of GETs

`qshard-check run bucket-flood --nodes 6`. Other accounts read 320 old records during each flood.

| Version | Of those, failed over HTTP; in the Go client | p99 of local calls over HTTP; in the Go client, ms |
|---|---|---|
| Turns by account, with the old client | 105; 0 | Many timed out |
| The thin client | 180; 5 | 10 against 8.5; 9.4 against 5.5 |
| **Cold reads' memory is divided by account** | 0; 0 | 28 against 8.5; 8.2 against 4.7 |
| The gateway retries such refusals for 2 s | 2; 0 | 883 against 7.4; 13 against 4.8 |

- Wrong guess: that fair GETs suffice. A read reserves its memory before it queues, so the flood kept others from reaching the queue.
- Wrong guess: that the node's own reads are one flow like any other. The fill then got 2.5 GETs a second in the model, and with 32 turns it gets over 6.

### The flood again

Once keys were cached apart from values, all 35,329 conditions were served, so that phase could not fail. Its accounts now get 80,000 keys of 512 bytes each, and 10,200
are served. Each phase aborts unless the bucket throttles and some of the flood fails.

| p99 of local calls, ms, against the normal | HTTP | Go client | Conditions |
|---|---|---|---|
| Six shared cores | 5.0, 1.7 | 3.2, 0.8 | |
| The same with `GOGC=2000` for the checker and the stand-in | 3.7, 1.6 | 1.5, 1.0 | 2.0, 1.3 |
| **The checker spaces its collections as `qshard bench` does**, at twice the machine's load | 8.9, 2.6 | 1.7, 0.8 | 2.8, 1.7 |
| The same on 32 quiet cores, three runs | 5.4, 3.5; 5.1, 2.6; 4.9, 2.7 | 2.7, 1.6; 2.5, 1.6; 2.8, 1.8 | 2.7, 4.0; 2.4, 2.5; 2.7, 2.8 |

The second quiet run failed with one violation, whose text was not kept. It was probably HTTP's, before rounding. **So HTTP is at the bound on a quiet machine, and misses on six cores.**
We found no queue in which local calls wait: a node's loop is 8% busy, while the six cores are half busy. Slow calls are densest in the flood's first 2 s. The nodes'
collections overlap 2.4% of the calls, whose median is then 4.5 ms instead of 1.9. Not tried: reusing the 80 MB/s that a node allocates for these reads.

- Wrong guess: that local calls wait for the generator's 256 connections to each node. Few slow ones do.
- One read of another account failed after 1.0 s. Wrong guess: that 503s used up its timeout, but they take 50 ms. The node's own turn of 32 GETs can: at 30 a second, the model
  failed 94 of an account's 100 reads. That turn now has as many GETs as there are flows, and the model fails none. The Go client still retries a few such reads.

## Limits that sum to the budget

Below 3 GiB, the queue, conditions, results, connections and reads from tables each had 16 MiB whatever was reserved, and exports had no reservation.
Each limit now is its reservation. The buffer is a third of the other logs, which must hold it for two followers and a witness.

| Option | Verdict |
|---|---|
| Reserve the largest request for every kind | Over 45 MiB, where a node of 96 MiB has a heap of 37. |
| Take any excess from the other logs | Slow clients could then stop writes. |
| **Reserve it where a smaller limit would refuse it for good**: an HTTP body, result and export, and one frame | The other kinds admit a request whole while they have room. The frame is in the 40 MiB outside the runtime's limit, which did not grow. |

| Memory limit | 96 MiB | 256 MiB | 1 GiB | 4 GiB |
|---|---|---|---|---|
| Memtables before; now, MiB | 7.0; 2.3 | 36; 32 | 175; 164 | 784; 755 |

`qshard-check storage overload --duration 6s`, with nodes of 256 MiB on six shared cores, in two alternating pairs:

| Load | Peak before, MiB | Now | Served before | Now |
|---|---|---|---|---|
| 4 MiB writes | 268, 276 | 246, 252 | 205, 208 | 201, 199 |
| The same over HTTP | 260, 259 | 240, 239 | 95, 113 | 123, 98 |
| 1 KiB writes | 265, 266 | 249, 238 | 286,000, 294,000 | 266,000, 244,000 |
| 16 KiB writes on 8,000 HTTP connections | 273, 276 | **269**, 240 | 5,800, 6,800 | 5,600, 4,000 |
| 4 MiB pages | 237, 230 | 229, 225 | 2,217, 2,025 | 1,163, 1,008 |
| Exports | 238, 228 | 225, 232 | 563, 674 | 242, 292 |

- **The gateway of the fourth row could still exceed its limit**, for [another cause](memory-limit.md) than this guess. Its spans then have 26 to 62 MiB of free slots, probably left by the smaller writes before. Peers' send buffers, at 12 MB, and bucket
  connections have no reservation either. Nodes of 96 MiB serve the largest writes and pages, and floods take them to 126 MiB instead of 151.
- Wrong guess: that the smaller limits of results and connections halved the pages. Restoring them changed nothing. That data just fitted the memtables and caches: with 256 shards
  the old code served 452 pages with 224 MiB and 832 with 256, and the new one 1,240 with 300. With 1 GiB, exports differ by less than the noise.
- Not kept, in `ef2d05a`: charging bodies of up to 16 KiB to their connection. Then conditions that wait for the bucket cannot delay other writes of 2 to 16 KiB.
  But each body is held three times, so a connection took 88 KiB, which the smallest nodes cannot reserve.

Four of the [floods of one account](#floods-of-one-account), for 6 s each, alternating. No other account's write failed. The first row is bound by memory, and is **worse**.

| Flood | It gets: before; now | Others' write p99, ms: before; now |
|---|---|---|
| 12 accounts with PUTs of 2 s, on nodes of 256 MiB | 35%; 30% | 0.55; 0.54 |
| 200,000 lists a second* | 14,800, 12,800; 14,600, 15,300 | 7.1, 8.8; 7.0, 7.9 |
| A tenth of that, on 1.1 Gbit/s* | 2,010, 2,030; 2,080, 2,090 | 31, 29; 33, 23 |
| 64 MB/s on 1.35 Gbit/s* | 34, 29%; 33, 33% | 76, 90; 64, 73 |

\* With `ef2d05a`, which leaves 4% less memory for data.

## A fixed bound in flight

The first version let an account have 2 MiB in flight, whatever the round trip. That caps it at 3,600 writes/s at 150 ms. Half of that bound gave other accounts
a p99 of 45 instead of 60 ms on a full link, but would halve the cap. The bound now grows while the delay stays within 1.5 times that of a request which met no queue,
and a full shard drains now and then to measure that. This keeps the idea of [the old window](admission.md#a-window-for-links-and-processors) with three of its eight constants.

## Floods of one account

Six or nine nodes share one loopback device, which `tc tbf` limits for the last three rows. So every account crosses the full link, and the figures compare
only with each other. No other account's write failed.

| Flood | It gets: before; now | Others' write p99, ms: before; now |
|---|---|---|
| 12 accounts offer 64 MB/s, with PUTs of 2 s | 23%; 20, 21% | 8.3; 29, 9.9 |
| 200,000 lists of 50 KB a second | 8,900, 10,700; 5,700, 7,000 a second | 8.9, 7.4; 15, 6.0 |
| A tenth of that, on 1.1 Gbit/s | 2,300; 2,300, 2,200 | 22; 18, 26 |
| 64 MB/s on 1.35 Gbit/s | 42, 42, 43%; 43, 42% | 46, 52, 57; 60, 58 |
| 9,000 writes/s, and the owner is paused for 14 s | 93%; 98, 99% | 490; 364, 194 |

- The first row had 18% while writes could use a quarter of the followers' memory, all of it as a reserve. A third of the memtables' size for checkpoints, instead of a quarter, gained nothing.
- The second row's loss was [explained and fixed later](overload-tails.md). A client of `423436e` got 9,400 a second from the new node.
- A flood whose queue ran empty for a moment was granted a new burst. Keeping its flow for 0.5 s lowered the third row's median from 665 to 115 ms.

## Three times the rate

`qshard-check run processor-overload --nodes 6 --read-ratio 0 --value-size 250`, on two cores: 146,000 writes/s were sustained, and nothing failed at 80% of that.
Of 437,000, the nodes served 224,000 with a p99 of 464 ms, which misses 250. With 24 nodes and reads, the generator was the limit.

## The constants before

These are all constants of the files that handled overload in `423436e`, without the values of enumerations.

| File | Count | Constants |
|---|---|---|
| `core/admission/accounts.go` | 7 | `usagePeriod`, `costPeriod`, `RequestCostBytes`, `writeCopyCount`, `setCount`, `accountsPerSet`, `minRequestCount` |
| `core/admission/admission.go` | 5 | `MaxCommitDelay`, `heavyCostPerSecond`, `heavyCost`, `reserveShareDivisor`, `inheritancePeriod` |
| `core/admission/window.go` | 8 | `baseDelayGain`, `targetDelay`, `minWindowCost`, `burstCost`, `pacingPeriod`, `baseDelaysPerDrain`, `maxBaseDelay`, `baseDecayDivisor` |
| `core/replica/memory.go` | 2 | `backfillMarginDivisor`, `unmeasuredDivisor` |
| `core/replica/pacing.go` | 4 | `maxPacingDelay`, `pacingMemoryDivisor`, `maxUnsentReplyBytes`, `resumedCost` |
| `core/replica/parking.go` | 2 | `parkTimeout`, `maxParkedBytes` |
| `core/replica/requests.go` | 3 | `maxReusedPageBytes`, `heapMarginFactor`, `maxHeapMarginDivisor` |
| `core/replica/responder.go` | 5 | `waiterTimeout`, `largePageBytes`, `heldRequestOverheadBytes`, `maxPooledPageBytes`, `maxFreePageBytes` |
| `server/node/heap.go` | 4 | `maxLivePercent`, `writeCopyCount`, `heapSampleInterval`, `collectionInterval` |
| `server/node/limits.go` | 17 | `minMemoryLimitBytes`, `minBufferLimitBytes`, `unmanagedBytes`, `overshootBytes`, `fixedBytes`, `memoryPerBucketRequestBytes`, `minClientBacklogBytes`, `maxSegmentBytes`, `smallStreamReadBytes`, `streamReadBytesPerProcessor`, `memtablePercent`, `followerLogPercent`, `cachePercent`, `defaultBufferPercent`, `maxBufferPercent`, `clientBacklogPercent`, `streamReadPercent` |
| `server/transport/limits.go` | 5 | `pauseBacklogBytes`, `progressTimeout`, `largeFrameBytes`, `turnTimeout`, `contendedReadBytes` |
| `server/transport/postponed.go` | 3 | `maxUnsentBytes`, `largeReplyBytes`, `postponedBatchBytes` |
| `server/httpapi/limits.go` | 10 | `memoryPerConnectionBytes`, `maxConnectionCount`, `budgetDivisor`, `maxBudgetBytes`, `smallBodyDivisor`, `minBodyBudgetBytes`, `maxBatchBodyBytes`, `memoryPerListingBytes`, `minListingCount`, `maxListingCount` |
| `bucket/s3store/uplink.go` | 4 | `lateFlushDelay`, `yieldDuration`, `yieldBytes`, `yieldInterval` |
| `client/window.go` | 15 | `windowInterval`, `minWindowBytes`, `minWindowCount`, `minFloorBytes`, `floorGrowthDivisor`, `congestionDelay`, `maxFullTime`, `timingSampleInterval`, `backlogFactor`, `backlogDrainTime`, `maxDeferralTime`, `peakDecayFactor`, `callOverheadBytes`, `shareCount`, `answersPerDeferredCall` |
| `client/budget.go` | 2 | `minRetriesPerSecond`, `maxRetryTokenCount` |
| `client/retry.go` | 11 | `maxDoublingCount`, and the first and last delay of five backoffs |
| `client/retryqueue.go` | 2 | `tokenPollInterval`, `maxSweepInterval` |
| `client/monitor.go` | 6 | `monitorInterval`, `pollDelay`, `unresponsiveDelay`, `probeDelay`, `silenceTimeout`, `minUploadBytesPerSecond` |
| `client/routes.go` | 5 | `routeFetchTimeout`, `routeHedgeDelay`, `minRefreshDelay`, `maxRefreshDelay`, `watchedNodeCount` |
| All | 120 | |

## The constants after

| File | Count | Constants |
|---|---|---|
| `core/admission/accounts.go` | 4 | `usagePeriod`, `setCount`, `accountsPerSet`, `minRequestCount` |
| `core/admission/admission.go` | 5 | `MaxDelay`, `TargetDelay`, `RequestCost`, `writeCopyCount`, `reserveShareDivisor` |
| `core/admission/shard.go` | 3 | `minShardCost`, `idleCost`, `drainInterval` |
| `core/replica/admission.go` | 3 | `maxIterationCost`, `turnCost`, `maxUnsentReplyBytes` |
| `core/replica/memory.go` | 1 | `marginDivisor` |
| `core/replica/responder.go` | 2 | `waiterTimeout`, `maxPooledPageBytes` |
| `server/node/limits.go` | 11 | `minMemoryLimitBytes`, `minBufferLimitBytes`, `unmanagedBytes`, `runtimePercent`, `fixedBytes`, `clientDivisor`, `memtablePercent`, `followerLogPercent`, `cachePercent`, `memoryPerBucketRequestBytes`, `maxSegmentBytes` |
| `server/transport/limits.go` | 4 | `pauseBacklogBytes`, `progressTimeout`, `minReadBytes`, `turnTimeout` |
| `server/transport/postponed.go` | 2 | `maxUnsentBytes`, `largeReplyBytes` |
| `server/httpapi/limits.go` | 7 | `memoryPerConnectionBytes`, `typicalConnectionBytes`, `maxConnectionCount`, `budgetDivisor`, `maxBudgetBytes`, `smallBodyDivisor`, `maxBatchBodyBytes` |
| `bucket/s3store/uplink.go` | 4 | `lateFlushDelay`, `yieldDuration`, `yieldBytes`, `yieldInterval` |
| New in other files | 3 | `maxPeerReadCount`, `takeoverWriteCount`, `intervalPerShard` |
| All | 49 | |

The node has 49 of its 79, which **misses the aim of half**. Neither list counts ratios within expressions, such as the buffer's third. [The client's](thin-client.md#constants) are counted there.
The first version had 65, with ten unnamed shares of memory:

| Change | It removed |
|---|---|
| Clients' kinds of memory get equal shares, the buffer follows from the logs, and HTTP is reserved in full | `minRequestBytes` and four shares |
| Garbage is computed as the remainder, which changes no mechanism | One share |
| Listings are an HTTP budget in pages, and a body may always be as long as a frame | `memoryPerListingBytes`, `minListingCount`, `maxListingCount`, `minBodyBudgetBytes` |
| A page of any size must fit its connection, reused pages take the results' free memory, and a held request is charged as credits are | `largePageBytes`, `maxFreePageBytes`, `heldRequestOverheadBytes` |
| A frame that fits passes larger ones, and a postponed batch is what the kernel holds | `largeFrameBytes`, `postponedBatchBytes` |
| The node's own GETs get half of a round | `ownTurnCount` |

Rejected without a run:

- A table that waits until its yield ends (`7821616`). Over HTTPS it would send only 32 KiB after each wait, a fifth of its rate.
- One budget for all of HTTP. A slow upload would block large reads, and `/v1/reads` would wait for results while it holds its body.
- One timeout for slow clients. 30 s lets a stalled frame block others that long, and 5 s closes clients that are only paused.
- Pausing a connection once it holds as much as is free. A large node would keep 200 MB for one client that does not read.

## An account's reads are one flow

With a flow for each connection, an account that 800 clients read had 800 turns in a round. That mattered little while lookups seldom queued. Once they
waited for batches, its neighbours waited for the whole round. An independent model review measured 800 clients with two 10 KB pages in flight each, on 96 MiB
nodes of a loaded machine, in runs of 3 s:

| Flows of reads | Neighbours' p99, ms | Pages a second |
|---|---|---|
| The previous release | 30 | 6,000 |
| For each connection, with batches | 224, 253, 260 | 6,600, 6,300, 7,900 |
| For each account, with batches | 45, 28 | 5,400, 6,400 |

On 2 GiB nodes the p99 was 100 to 150 ms with either kind of flow, so there it has another cause. Only a connection with 1 MiB of unread replies still has
a flow of its own, since it would block the account's other readers. The cost is that the clients of one account share its queue and its refusals,
as they do for writes.

Not chosen, without a run: letting a few light lookups pass the queue in each iteration, which helps only as many as that constant allows.
