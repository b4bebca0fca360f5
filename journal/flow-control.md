# One flow control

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
