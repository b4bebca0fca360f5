# One flow control

This is the node's half; [the thin client](thin-client.md) is the other. All figures are from a machine that other jobs kept at a load of 40 to 120,
and are single runs unless several are listed.

## Problem

A request could wait in five queues, fairness was written four times, and the memory limits added up to more than the heap, so a guard sampled the
runtime. Rolling kills on two cores broke P5, accounts were not charged for GETs, and a refusal said neither whose fault it was nor when to return.

## Choice

- **One queue**, `limiter.FairQueue`, replaces pacing and parking. A flow is an account's writes, its reads from one connection, or a recovering shard.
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
| `core/replica/responder.go` | 5 | `waiterTimeout`, `largePageBytes`, `heldRequestOverheadBytes`, `maxPooledPageBytes`, `maxFreePageBytes` |
| `server/node/limits.go` | 7 | `minMemoryLimitBytes`, `minBufferLimitBytes`, `unmanagedBytes`, `fixedBytes`, `memoryPerBucketRequestBytes`, `minRequestBytes`, `maxSegmentBytes` |

These 28 replace 57. Ten more values are shares of memory without a name, and five are new elsewhere: `ownTurnCount`, `maxPeerReadCount`, `takeoverWriteCount`,
`intervalPerShard` and `typicalConnectionBytes`. The 22 of the transport, the HTTP API and the uplink are unchanged. So the node has 65 of its 79 values,
or 55 with a name, which misses the aim of half. [The client's](thin-client.md#constants) are counted there.
