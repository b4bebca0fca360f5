# Journal

The journal is the project's history: each problem, the options that were tried with their numbers, and the wrong guesses.
An entry describes the code of its day. Present behaviour and figures are in the [manual](../README.md#documentation).

| Directory | Has a file for each |
|---|---|
| [`decisions/`](#decisions) | Key design decision |
| [`measurements/`](#measurements) | Series of runs, with every result |
| [`bugs/`](#bugs) | Bug, with its symptom, its cause, the fix with its cost, and the test |

## Decisions

To understand the design, start with [the unflushed window](decisions/unflushed-window.md), [fencing](decisions/fencing.md),
[the commit policy](decisions/commit-policy.md) and [recovery](decisions/recovery.md).

**Replication and recovery:**
[the unflushed window](decisions/unflushed-window.md),
[brownouts](decisions/brownouts.md),
[fencing](decisions/fencing.md),
[recovery](decisions/recovery.md),
[flushing a recovered tail](decisions/recovered-tail.md),
[the stream span](decisions/stream-span.md),
[directories in segments](decisions/segment-directories.md),
[the commit policy](decisions/commit-policy.md),
[the hedge budget](decisions/hedge-budget.md),
[linked witness fragments](decisions/linked-witness-fragments.md),
[fewer hops](decisions/fewer-hops.md)

**The cluster map and failure detection:**
[the controller](decisions/controller.md),
[one commit point for the map](decisions/map-commit-point.md),
[one election](decisions/one-election.md),
[one lease](decisions/one-lease.md),
[automatic declarations of death](decisions/automatic-declaration.md),
[slow links](decisions/slow-links.md),
[degraded nodes](decisions/degraded-nodes.md),
[restarts](decisions/restarts.md),
[one resolver](decisions/one-resolver.md),
[settings in the map](decisions/cluster-settings.md),
[rolling upgrades](decisions/rolling-upgrade.md)

**Placement:**
[placement](decisions/placement.md),
[weights](decisions/weights.md),
[hot nodes](decisions/hot-nodes.md)

**Overload and memory:**
[the first design for overload](decisions/overload.md),
[admission](decisions/admission.md),
[overload in the client](decisions/client-overload.md),
[one flow control](decisions/flow-control.md),
[staying within the memory limit](decisions/memory-limit.md),
[memory](decisions/memory.md),
[credits and pushed routes](decisions/thin-client.md),
[the tails of overload](decisions/overload-tails.md),
[failovers with saturated processors](decisions/saturated-failovers.md),
[false overload and shared reads](decisions/shared-reads.md),
[limits on connections](decisions/connection-limits.md)

**Speed of requests and failovers:**
[the data path](decisions/transport.md),
[the write path](decisions/write-path.md),
[stalls of the event loop](decisions/loop-stalls.md),
[coalescing](decisions/coalescing.md),
[client batching](decisions/client-batching.md),
[batched lookups and sends](decisions/batched-lookups.md),
[workers](decisions/workers.md),
[what a read costs the event loop](decisions/reads-on-the-loop.md),
[fixed rates](decisions/fixed-rates.md),
[the CPU time of HTTP](decisions/http-speed.md),
[failover time](decisions/failover-time.md),
[indexed successors](decisions/indexed-successors.md),
[the backlog of a failover](decisions/failover-backlog.md),
[the log limit](decisions/log-limit.md),
[slow storms](decisions/storms.md)

**Tables and merges:**
[memtable](decisions/memtable.md),
[table format](decisions/table-format.md),
[keys apart from values](decisions/keys-and-values.md),
[table lists](decisions/table-lists.md),
[compaction](decisions/compaction-policy.md),
[sealed runs](decisions/sealed-runs.md),
[the window of rewrites](decisions/rewrite-window.md),
[history](decisions/history.md),
[history by key range](decisions/history-by-key-range.md),
[manifest validation](decisions/manifest-validation.md),
[absent objects](decisions/absent-objects.md),
[the packages of storage](decisions/storage-packages.md),
[the CPU of storage](decisions/storage-cpu.md)

**Reads and caches:**
[the disk cache](decisions/disk-cache.md),
[the cache's catalog](decisions/cache-catalog.md),
[heads](decisions/heads.md),
[small disks](decisions/small-disks.md),
[the working set](decisions/working-set.md),
[read latency](decisions/read-latency.md),
[bounded reads](decisions/bounded-reads.md),
[cheap lookups](decisions/cheap-lookups.md),
[staged lookups](decisions/staged-lookups.md),
[the data part of a lookup](decisions/data-lookups.md),
[background work and the count of runs](decisions/background-work.md),
[merged rows](decisions/merged-rows.md)

**Erasure:**
[erasure](decisions/erasure-invariants.md),
[the completion of an erasure](decisions/erasure-confirmation.md),
[the erasure deadline](decisions/erasure-deadline.md),
[expiring PUTs](decisions/expiring-puts.md)

**The bucket:**
[the store's requirements](decisions/store-requirements.md),
[Ceph, R2 and MinIO](decisions/other-stores.md),
[the bucket's identity](decisions/bucket-identity.md),
[bucket requests](decisions/bucket-scheduler.md),
[sporadic 503s](decisions/sporadic-throttling.md),
[the S3 stand-in](decisions/bucket-server.md)

**Backups, copies and standby clusters:**
[backup](decisions/backup.md),
[a backup after a power cut](decisions/backup-after-power-cut.md),
[rotating checks of a backup](decisions/backup-rotation.md),
[copies on the server](decisions/backup-server-copy.md),
[several backup workers](decisions/backup-workers.md),
[verify](decisions/verify.md),
[the rebuild](decisions/rebuild-command.md),
[epochs after a cold start](decisions/cold-start-epochs.md),
[timelines](decisions/timelines.md),
[a standby follows its source](decisions/standby-follows-source.md),
[switchover and promotion](decisions/switchover-and-promotion.md)

**Interfaces for applications:**
[HTTP](decisions/http-api.md),
[proxies that change paths](decisions/proxy-paths.md),
[client retries](decisions/client-retries.md),
[repeated calls](decisions/repeated-calls.md),
[the TypeScript client](decisions/typescript-client.md),
[adds, appends and checks](decisions/resolved-operations.md),
[expiry](decisions/expiry.md),
[atomic and waiting reads](decisions/waiting-reads.md),
[the change stream](decisions/change-stream.md),
[gaps in a consumer](decisions/stream-gaps.md),
[filters and consumer groups](decisions/consumer-groups.md),
[rollback and backfill](decisions/repair-tools.md),
[rollback in the node](decisions/rollback-in-node.md),
[resuming a rollback or backfill](decisions/resumed-jobs.md),
[import](decisions/import.md),
[the examples](decisions/examples.md)

**Interfaces for operators:**
[the dev cluster](decisions/dev-cluster.md),
[credentials](decisions/credentials.md),
[tokens with a scope](decisions/scoped-tokens.md),
[Secrets, balancers and forwarded ports](decisions/orchestrators.md),
[metrics and logs](decisions/visibility.md),
[health](decisions/health.md),
[steady status and the proxy](decisions/steady-status.md)

**Tests and benchmarks:**
[simulation](decisions/simulation.md),
[mutation testing](decisions/mutation-testing.md),
[seeds that catch mutations](decisions/seeds-catch-mutations.md),
[a review of loosened checks](decisions/review-of-loosened-checks.md),
[the black-box checker](decisions/black-box-checker.md),
[one harness](decisions/one-harness.md),
[strict checks](decisions/strict-checks.md),
[the promise check's tools](decisions/promise-check-tools.md),
[the tests of each promise](decisions/promise-tests.md),
[tests under stalls](decisions/tests-under-stalls.md),
[the load generator](decisions/load-generator.md),
[the aged benchmark](decisions/aged-benchmark.md),
[the capacity benchmark](decisions/capacity-benchmark.md),
[the first design review](decisions/review.md),
[the second review](decisions/second-review.md),
[the third review](decisions/third-review.md)

## Measurements

| Question | Entries |
|---|---|
| How fast was each version? | [The baseline](measurements/baseline.md), and the [first](measurements/first-version-figures.md), [second](measurements/second-version-figures.md), [third](measurements/third-version-figures.md) and [fifth](measurements/fifth-version-figures.md) version |
| Do the promises hold under faults? | [The promise check](measurements/promise-check.md), [missed latency bounds](measurements/scenario-latencies.md), [drills of a standby](measurements/standby-drills.md), [soaks of the simulator](measurements/soaks.md), [valid requests at the limits](measurements/requests-at-limits.md) |
| What happens on many machines? | [60 machines](measurements/separate-machines.md), [where the time goes](measurements/where-the-time-goes.md) |
| What happens with much data? | [Large shards, accounts and clusters](measurements/scale.md), [many tables](measurements/table-count.md), [the storage targets](measurements/storage-targets.md) |
| How fast is each interface? | [The slowest features](measurements/interfaces.md) |
| What does it cost? | [The whole bill](measurements/whole-bill.md) |

## Bugs

Nearly all of these are fixed. [Known issues](../docs/known-issues.md) lists the open ones.

### Replication, failover and elections

- [Blocked inbound port](bugs/blocked-inbound-port.md)
- [An owner with slow links stayed while it acknowledged 1,000 writes a second](bugs/busy-slow-owner-stays.md)
- [A catch-up failed on an idle shard after a loss](bugs/catch-up-after-loss.md)
- [Failed starts delayed the next cold start](bugs/crash-loop-delays-cold-start.md)
- [An owner accepts writes beside a dead follower](bugs/dead-follower-counts-as-reachable.md)
- [Death during rolling restart waits](bugs/death-during-rolling-restart-waits.md)
- [A different write passes for a retry](bugs/digest-misses-checksummed-values.md)
- [Nodes that were all down contended for the map](bugs/down-nodes-contend-for-map.md)
- [Without a majority, clean stops did not count](bugs/half-ignores-clean-stops.md)
- [New processes take the map from each other without joining](bugs/joiners-take-map-without-joining.md)
- [A restart on new addresses can take over 15 s](bugs/new-addresses-delay-recovery.md)
- [Partition without majority](bugs/partition-without-majority.md)
- [Heartbeats that waited for a pause set the time back](bugs/queued-heartbeats-set-time-back.md)
- [A slow owner's queued reports delayed its eviction](bugs/queued-reports-delay-eviction.md)
- [A rejected write appears after a loss](bugs/rejected-write-returns-after-loss.md)
- [A held rejection delayed its shard](bugs/rejection-blocks-shard.md)
- [A resumed node refused a new request ID for good](bugs/resumed-node-rejects-new-id.md)
- [Replicas that returned stayed down behind a dead controller](bugs/returned-half-stays-down.md)
- [Replicas that return can still stay down](bugs/returned-nodes-behind-stalled-controller.md)
- [Rolling kills restart a recovery until P5 is missed](bugs/rolling-kills-restart-recovery.md)
- [A saturated successor with slow links stayed for 19 s](bugs/saturated-slow-owner-stays.md)
- [Recovering beside the seal](bugs/seal-previews.md)
- [A shard waits without bound for silent holders](bugs/silent-replicas-block-shard.md)
- [Slow look-ups marked healthy members down](bugs/slow-lookup-marks-peers-down.md)
- [Nodes that suspected each other all stayed up](bugs/suspected-nodes-stay-up.md)
- [Two deaths in an outage of the bucket stopped all reads](bugs/two-deaths-stop-all-reads.md)
- [Unreachable new nodes evict cluster](bugs/unreachable-new-nodes-evict-cluster.md)
- [A node that no client can dial gets its shards back](bugs/unresolvable-node-regains-shards.md)
- [Wrong advertise](bugs/wrong-advertise.md)

### Declarations of death and leases

- [A clone of a virtual machine proves its running original dead](bugs/clone-proves-original-dead.md)
- [A retry of a declaration covered a later process](bugs/declaration-kills-later-process.md)
- [The declaration of a replaced process times out if it returns](bugs/declaration-of-replaced-node-times-out.md)
- [Peers that were marked down let a group escape its fence](bugs/down-peers-escape-isolation-timeout.md)
- [A declaration took effect after it was reported as dropped](bugs/dropped-declaration-applies-later.md)
- [Dropped declaration ends node](bugs/dropped-declaration-ends-node.md)
- [Duplicate id ends running node](bugs/duplicate-id-ends-running-node.md)
- [A node of an earlier release lifted the fence of a paused owner](bugs/earlier-release-lifts-fence-after-pause.md)
- [An owner without a lease keeps its shards](bugs/expired-lease-keeps-shards.md)
- [Three groups escaped the fence for false declarations](bugs/fence-escapes.md)
- [An old or foreign map lifted the fence](bugs/foreign-map-lifts-fence.md)
- [One failed GET lifted the fence of a paused majority](bugs/one-failed-get-lifts-fence.md)
- [Paused replicas declared dead](bugs/paused-replicas-declared-dead.md)
- [The GET of a proposal fenced and evicted healthy nodes](bugs/proposal-read-expires-lease.md)
- [Each read on a worker cloned its account's empty ranges](bugs/reads-clone-empty-ranges.md)
- [Short pauses let a declared majority serve stale reads](bugs/short-pauses-skip-fence.md)
- [A falsely declared majority with a slow bucket escaped the fence](bugs/slow-bucket-majority-escapes-fence.md)
- [Probes of a slow GET were never cancelled](bugs/slow-get-probes-never-cancelled.md)
- [Owners without a lease still kept their shards](bugs/slow-gets-expire-lease.md)
- [Slow GETs kept a healthy cluster fenced](bugs/slow-gets-keep-fence.md)

### Placement, drains and stops

- [A degraded owner took a small successor beyond its limit](bugs/degraded-owner-overloads-successor.md)
- [The drain of a node that is down skipped the minimum of three nodes](bugs/drain-of-down-node-skips-minimum.md)
- [Drain silently dropped](bugs/drain-silently-dropped.md)
- [A drain takes the witnesses from a shard whose owner has just fallen silent](bugs/drained-witnesses-block-recovery.md)
- [Drains leave two replicas](bugs/drains-leave-two-replicas.md)
- [A move waited for a fill that only followed new tables](bugs/fluctuating-backlog-delays-move.md)
- [A learner's flush blocked a recovery for good](bugs/learner-end-blocks-recovery.md)
- [Witnesses that had stopped cleanly counted as unanswered](bugs/stopped-witnesses-block-recovery.md)
- [A witness stops cleanly with the only copy of a write](bugs/witness-clean-stop-drops-write.md)

### A slow or failing bucket

- [A brief ownership restarts the flush timer](bugs/brief-ownership-delays-flush.md)
- [The brownout frame reused a released frame's number](bugs/brownout-frame-reuses-number.md)
- [A slow bucket went unnoticed in three ways](bugs/brownout-goes-unnoticed.md)
- [Bucket fault without eviction](bugs/bucket-fault-without-eviction.md)
- [Full nodes with slow GETs miss 15 s after one death](bugs/full-node-slow-gets.md)
- [Failing GETs starved the failovers of half a cluster](bugs/half-cluster-failover-starves.md)
- [With half of the nodes down, slow GETs stopped the others](bugs/half-down-slow-gets.md)
- [Half without bucket not evicted](bugs/half-without-bucket-not-evicted.md)
- [Hanging GETs delayed an overdue flush](bugs/hung-gets-delay-overdue-flush.md)
- [Idle controller without bucket](bugs/idle-controller-without-bucket.md)
- [A failed page restarted a listing](bugs/list-restarts.md)
- [A name server outage stops flushes to a healthy bucket](bugs/name-server-outage-stops-flushes.md)
- [A store's limit for one key slowed all writes](bugs/per-key-write-limit.md)
- [One 403 discards a role's credentials](bugs/rejection-discards-role-credentials.md)
- [Recoveries never ended on a slow link](bugs/slow-bucket-link-recovery-never-ends.md)
- [One slow connection held up a recovery](bugs/slow-connection-never-hedged.md)
- [Slow PUTs delay the replacement of cut-off replicas](bugs/slow-puts-even-partition.md)
- [A restarted majority missed 15 s on a slow bucket](bugs/slow-puts-majority-restarts.md)
- [Three restarted replicas missed 15 s on a slow bucket](bugs/slow-puts-three-restarts.md)
- [A clean stop took over 30 s on a slow bucket](bugs/slow-stop-has-no-deadline.md)
- [A slow upload blocked other large writes](bugs/slow-upload-blocks-writes.md)
- [A store that begins to ignore conditions is noticed late, or never](bugs/store-ignores-conditions.md)

### Damaged objects and copies of the bucket

- [A copy of the bucket is put back beside paused nodes, and begins no timeline](bugs/bucket-copy-begins-no-timeline.md)
- [Bucket copy epochs go back](bugs/bucket-copy-epochs-go-back.md)
- [On an earlier copy of the bucket, slow clocks or rapid moves lowered revisions](bugs/bucket-copy-with-wrong-clocks.md)
- [Copy nodes keep running](bugs/copy-nodes-keep-running.md)
- [A corrupt shard stops its owner's other checkpoints](bugs/corrupt-shard-stops-other-checkpoints.md)
- [A damaged header hid a lost segment](bugs/damaged-header-hides-lost-segment.md)
- [A damaged segment stopped shards that had no entry in it](bugs/damaged-segment-stops-other-shards.md)
- [One corrupt shard prevented the export of all others](bugs/export-all-stops-at-corrupt-shard.md)
- [A former owner deleted a table that a rolled-back manifest names](bugs/former-owner-deletes-rolled-back-tables.md)
- [A late answer made an intact stream look damaged](bugs/late-durable-point-false-corruption.md)
- [A plain copy of a live bucket never started](bugs/live-copy-never-starts.md)
- [A lost bound hides a rolled-back manifest](bugs/lost-bound-hides-old-manifest.md)
- [The bucket loses a dead owner's last segment](bugs/lost-last-segment.md)
- [A lost map blocks a witness's clean stop](bugs/lost-map-blocks-witness-stop.md)
- [A majority or a declared owner trusts a map whose later versions are lost](bugs/lost-map-versions-go-unnoticed.md)
- [A lost table beside an orphan stops a shard's writes](bugs/lost-table-beside-orphan.md)
- [The loss of a table list corrupts its shard](bugs/lost-table-list-corrupts-shard.md)
- [Status names a manifest copy that does not exist](bugs/manifest-copy-not-stored-again.md)
- [The repair of a rolled-back map emptied shards](bugs/map-repair-empties-shard.md)
- [A map that is rolled back to its newest copy goes unnoticed](bugs/map-rolled-back-to-copy.md)
- [A copy from before the upgrade reused revisions](bugs/preupgrade-copy-reuses-revisions.md)
- [A node that refused to start rolled the map back](bugs/refused-node-overwrites-map.md)
- [Shards never started on a map that lacked two restarts](bugs/rolled-back-map-empties-shard.md)
- [A trim spreads one lost segment to all shards of its stream](bugs/trim-stops-at-lost-segment.md)
- [A proposal that was never applied blocks shards](bugs/unapplied-proposal-blocks-shards.md)
- [Two cold starts before the first placement commit an unreadable map](bugs/unplaced-timelines-do-not-rise.md)
- [An unreadable seal that no shard needed blocked a cold start](bugs/unreadable-seal-blocks-cold-start.md)

### Memory and overload

- [Account deletions exceed the memory limit](bugs/account-deletions-exceed-memory.md)
- [Concurrent lists of accounts exceed the memory limit](bugs/account-lists-exceed-memory.md)
- [A busy node closed healthy connections to its peers](bugs/busy-node-resets-peer-links.md)
- [Work on many cold records starts again every 10 s](bugs/cold-conditions-never-finish.md)
- [A slow lookup or read keeps memtables that no budget counts](bugs/cold-lookup-pins-memtables.md)
- [The work that an overload defers can overload the nodes after it](bugs/deferred-work-follows-overload.md)
- [Remembered empty ranges exceed the memory limit](bugs/empty-ranges-exceed-memory.md)
- [Lists of expired records took many times a node's memory](bugs/expired-keys-exceed-memory.md)
- [Full buffers that wait for each other](bugs/full-buffers-deadlock.md)
- [A group's polls took unbounded memory, let cursors expire and reloaded history](bugs/group-polls-exceed-memory.md)
- [Manifests with a long history exceed the memory limit](bugs/history-manifests-exceed-memory.md)
- [Idle HTTP connections make a node refuse a new client](bugs/idle-connections-block-writes.md)
- [Batches of 1,000 cold conditions on a 96 MiB node](bugs/large-batch-blocks-conditions.md)
- [Refills of heads loaded large values only to discard them](bugs/large-value-refills-exceed-memory.md)
- [A light account's refusal was not retried in another's flood](bugs/light-account-not-retried.md)
- [Long names took checkpoints, merges and consumers beyond the memory limit](bugs/long-names-exceed-memory.md)
- [An idle cluster of 65,536 shards on four nodes never becomes ready](bugs/many-shards-never-become-ready.md)
- [A restart with many shards exceeds the memory limit](bugs/many-shards-restart-exceeds-memory.md)
- [Fail-fast calls waited for the end of an overload](bugs/overload-never-refuses-retries.md)
- [Overloaded small nodes refuse light accounts](bugs/overloaded-small-nodes-refuse-all.md)
- [Peers' buffers have no reservation](bugs/peer-buffers-not-reserved.md)
- [Refills of heads exceeded the memory limit](bugs/refills-exceed-memory.md)
- [Rolling kills on saturated processors can miss 15 s](bugs/saturated-rolling-kills.md)
- [A second failover exceeds the memory limit](bugs/second-failover-exceeds-memory.md)
- [Slow HTTP readers blocked all large results](bugs/slow-downloads-hold-result-budget.md)
- [A small node's takeover waited for memory and for repeated listings](bugs/small-node-failover-in-flood.md)
- [A takeover waits on the event loop for a task's mutex (no bug)](bugs/takeover-index-mutex.md)
- [Large batches stalled the event loop](bugs/takeover-indexing-stalls-node.md)
- [Incomplete frames stopped other clients](bugs/truncated-frames-block-gateway.md)
- [Two stalled frames delayed small reads](bugs/two-stalled-frames-block-gateway.md)
- [Changes that awaited their confirmation had no memory limit](bugs/unconfirmed-changes-exceed-memory.md)
- [A burst of writes stopped the flushes](bugs/write-burst-stops-flushes.md)

### Storage and caches

- [Checkpoints starve merges](bugs/checkpoints-starve-merges.md)
- [Failing bucket reads blocked a read from memory](bugs/cold-reads-block-warm-read.md)
- [Reads that waited for the bucket made their shard count as silent](bugs/cold-reads-fail-warm-reads.md)
- [Small reads from the bucket fail a large local page](bugs/cold-reads-starve-local-page.md)
- [Reads of old records are refused after a cold start](bugs/cold-start-refuses-reads.md)
- [Expiring records delay a busy account's waiting reads](bugs/expiring-account-delays-waits.md)
- [An export failed after a checkpoint if it met an expired record](bugs/expiry-ends-export-after-checkpoint.md)
- [An expiry ends an export that has lost its snapshot](bugs/expiry-ends-export-without-snapshot.md)
- [Fast clocks on most nodes expire records early](bugs/fast-clocks-expire-early.md)
- [A node that starts on a full cache disk owns no shard](bugs/full-cache-disk-at-start.md)
- [A rewrite of the heads fails on every retry](bugs/heads-rewrite-invalid-manifest.md)
- [One shard's merges stop all writes of its node](bugs/hot-shard-merges-stop-writes.md)
- [A read that must not wait blocks on a hung disk](bugs/hung-disk-blocks-event-loop.md)
- [A mass expiry still blocks a list within an atomic read](bugs/mass-expiry-blocks-atomic-list.md)
- [A million expired records blocked every list of their collection](bugs/mass-expiry-blocks-list.md)
- [A mass expiry still times out a rollback](bugs/mass-expiry-blocks-rollback.md)
- [A merge builds a table of 25 times its input](bugs/merge-output-explodes.md)
- [A merge exceeds the largest table](bugs/merge-over-table-limit.md)
- [A queue with random keys made lists slow](bugs/random-key-queue-slows-lists.md)
- [A read fails after four restarts by merges](bugs/read-fails-after-merges.md)
- [A reverse list returns deleted records](bugs/reverse-list-revives-deleted-record.md)
- [An account's revision did not show an expiry until its delete was logged](bugs/revision-precedes-expiry.md)
- [A hung cache disk prevents an exit](bugs/stalled-cache-disk-blocks-exit.md)
- [A hung cache disk fails reads](bugs/stalled-cache-disk-blocks-reads.md)
- [Wrong heads outlast an upgrade](bugs/stored-heads-revive-deleted-record.md)

### Erasure

- [A damaged or missing segment keeps later ones](bugs/bad-segment-keeps-later-ones.md)
- [Three faults of the bucket bring erased bytes back](bugs/bucket-faults-undo-erasure.md)
- [An entry that waited in a socket restores an erased value](bugs/buffered-entry-restores-erased-bytes.md)
- [A busy successor's cache keeps a deleted account](bugs/busy-successor-keeps-deleted-account.md)
- [Concurrent erasure queries answer false](bugs/concurrent-erasure-queries-say-false.md)
- [Continual erasures starve merges](bugs/continual-erasures-starve-merges.md)
- [An owner without a network kept a deleted account](bugs/cut-off-owner-keeps-deleted-account.md)
- [A cut-off owner retries a table of an erased account](bugs/cut-off-owner-retries-erased-table.md)
- [A damaged stream bound stopped all erasures](bugs/damaged-bound-stops-erasures.md)
- [A damaged segment keeps other shards' erasures unconfirmed](bugs/damaged-segment-blocks-erasure-queries.md)
- [A successor without the bucket kept a deleted account](bugs/disconnected-successor-keeps-deleted-account.md)
- [A batch delete without results counted as a success](bugs/empty-delete-reply-counts-as-erased.md)
- [A resumed replica stores an erased value](bugs/erased-bytes-return.md)
- [An erased account is written again beyond the cache, and its deletion has left the history](bugs/erasure-check-scans-new-data.md)
- [An erasure takes longer with each retained checkpoint](bugs/erasure-overdue-with-long-history.md)
- [Concurrent erasure queries never finished under a rate limit](bugs/erasure-queries-livelock.md)
- [The expiry of history restarted an erasure](bugs/expiry-restarts-erasure.md)
- [An export keeps another account's erased values](bugs/export-keeps-erased-tables.md)
- [Exports postpone the confirmation of an erasure](bugs/exports-postpone-is-erased.md)
- [A cache that failed to open kept erased accounts](bugs/failed-cache-open-keeps-erased-bytes.md)
- [A former owner checkpoints an erased account](bugs/former-owner-checkpoints-erased-bytes.md)
- [Merges of history kept erasures waiting](bugs/history-merges-starve-erasure.md)
- [An idle shard kept expired versions](bugs/idle-shard-keeps-expired-versions.md)
- [An erasure on Ceph was confirmed while an upload could still end](bugs/idle-timeout-default-fits-only-s3.md)
- [`IsErased` retried against another cluster](bugs/is-erased-never-ends.md)
- [An erasure was confirmed over a healthy node's late segment](bugs/late-segment-of-up-node-counts-as-erased.md)
- [A late table outlives an erasure](bugs/late-table-outlives-erasure.md)
- [A long erasure makes a small node refuse writes](bugs/long-erasure-refuses-writes.md)
- [A lost deletion is reported as erased](bugs/lost-deletion-reported-erased.md)
- [The wait for a lost deletion's erasure never ended](bugs/lost-deletion-wait-never-ends.md)
- [The saved copy of a manifest kept erased keys](bugs/manifest-copy-keeps-erased-keys.md)
- [With thousands of shards, caches kept deleted accounts](bugs/many-shards-cache-keeps-deleted-account.md)
- [Each move of a shard restarts its erasure](bugs/moves-restart-erasure.md)
- [A stream that the map omits kept erased bytes](bugs/omitted-stream-keeps-erased-bytes.md)
- [The expiry of a restore's stream delayed erasures](bugs/restore-expiry-delays-erasure.md)
- [The segments of a restore never expired](bugs/restored-segments-never-expire.md)
- [A resumed replica without the map stores an erased value](bugs/slow-map-read-restores-erased-bytes.md)
- [A controller with a stale map deleted stored answers](bugs/stale-map-deletes-answers.md)
- [A stopped, superseded restore blocked erasures](bugs/stopped-restore-blocks-erasure.md)
- [Stored answers outlive an erasure](bugs/stored-answers-outlive-erasure.md)

### Change stream and past reads

- [A canceled poll for changes gave an internal code](bugs/canceled-poll-gives-not-owner.md)
- [On a slow link, a consumer never passed a large write](bugs/change-consumer-slow-link.md)
- [Polls for changes took a node far beyond its memory limit](bugs/change-polls-exceed-memory.md)
- [After clocks were set back, a new cursor started too early](bugs/clock-step-expires-new-cursor.md)
- [The state at a time changed if clocks were set back and the owner failed](bugs/clocks-set-back-change-past.md)
- [After a pause, a commit time preceded its request](bugs/commit-time-before-request.md)
- [The manual's steps after a switchover or a move skipped changes](bugs/consumers-skip-changes-after-switchover.md)
- [A loss report hid a cursor from a discarded history](bugs/copy-cursor-skips-after-power-cut.md)
- [`--partition` with a cursor needed `--partition-count` again](bugs/cursor-partition-count.md)
- [A repeated first poll skipped writes](bugs/first-poll-skips-writes.md)
- [A consumer hung after a restart of all nodes](bugs/follow-hangs-after-restart.md)
- [The state at a time changed after it was read](bugs/future-time-omits-writes.md)
- [One consumer of a group takes about 40 MB/s (open)](bugs/group-consumer-reads-no-page-ahead.md)
- [The largest groups could not be created](bugs/group-creation-times-out.md)
- [Leases ended too early, had no holder, or committed another group](bugs/group-leases-lost.md)
- [A group's polls timed out after a backlog](bugs/group-polls-time-out-after-backlog.md)
- [A second deletion after a switchover restarted a group at the present](bugs/group-restart-skips-changes.md)
- [`has_more` was false before a flushed backlog](bugs/has-more-false-before-deletion.md)
- [A consumer made an idle node refuse writes](bugs/history-read-refuses-all-writes.md)
- [After `kill -9`, a change was joined to half a line](bugs/killed-consumer-torn-line.md)
- [Many HTTP consumers catch up through one small node](bugs/lagging-consumers-delay-live-consumer.md)
- [A lagging group read its pages twice, and a consumer timed out](bugs/lagging-group-reads-pages-twice.md)
- [A lagging group read at a fifth of the stream's rate](bugs/lagging-group-reloads-history.md)
- [Consumers of large values catch up slowly on small nodes](bugs/large-values-drain.md)
- [A shard that waited for the bucket stopped a follower on all other nodes' shards](bugs/loading-shard-blocks-follow.md)
- [A long cursor file was unreadable](bugs/long-cursor-file-unreadable.md)
- [The longest retention made idle shards rewrite their manifests](bugs/longest-retention-rewrites-manifests.md)
- [Many versions made a past read time out](bugs/many-versions-time-out-past-read.md)
- [A consumer of the second release got empty changes](bugs/old-client-empty-changes.md)
- [One fast clock dropped a shard's history](bugs/one-fast-clock-drops-history.md)
- [One node's wrong clock refused valid writes, and ended consumers everywhere](bugs/one-wrong-clock-ends-consumers.md)
- [Partition 0 accepted the cursor of any partition](bugs/partition-zero-accepts-any-cursor.md)
- [A past export of an empty account changed from 200 to 404](bugs/past-export-of-empty-account-changes.md)
- [A past export timed out on every attempt with a small disk cache](bugs/past-export-serial-gets.md)
- [One past export stopped a shard's reads while the bucket was down](bugs/past-read-blocks-reads.md)
- [A past read copied every replaced row of a memtable](bugs/past-read-copies-memtable.md)
- [A small past state could not be read after many later writes](bugs/past-read-never-ends.md)
- [A consumer that polled every 12 s never got older changes](bugs/periodic-consumer-starves.md)
- [A switchover right after the initial copy leaves consumers no way to continue (open in part)](bugs/prompt-switchover-expires-groups.md)
- [A repeated request blocked other consumers without bound](bugs/repeated-poll-blocks-others.md)
- [After an upgrade from the first release, a restart expired new history](bugs/restart-drops-upgraded-history.md)
- [A past read timed out among keys that it skips](bugs/skipped-keys-time-out-past-read.md)
- [With a slow clock, a cursor for now skipped later writes](bugs/slow-clock-cursor-skips-writes.md)
- [One lagging consumer blocked all others](bugs/slow-consumer-blocks-others.md)
- [A consumer's own time counted as a stall](bugs/slow-reader-fails-catch-up.md)
- [Before finalization, a new cursor was expired, or could not be opened](bugs/stale-lower-bound-expires-cursor.md)
- [A replaced owner told consumers that they had caught up](bugs/stale-owner-says-caught-up.md)
- [A signal repeated changes if the consumer's reader had stalled](bugs/stalled-consumer-repeats-page.md)
- [A poll with `since` waits for a shard that does not serve](bugs/stalled-partition-blocks-time-checks.md)
- [Two fast clocks dropped history](bugs/two-fast-clocks-drop-history.md)
- [On a copy from before finalization, a cursor skips writes](bugs/unfinalized-copy-skips-changes.md)
- [A node that yielded to failovers stalled consumers](bugs/yielding-stalls-consumers.md)
- [A cursor expired within the retention](bugs/young-cursor-expires.md)

### Import, backfill and rollback

- [A backfill applied in part, and then reported bad input](bugs/backfill-applies-before-bad-operation.md)
- [A backfill of several chunks never completed in a brownout](bugs/brownout-backfill-never-completes.md)
- [Appends to a copied account sorted before its imported keys](bugs/copied-account-appends-sort-first.md)
- [An expiry counted as another writer's edit](bugs/expiry-counts-as-edit.md)
- [Writes of an interrupted import applied after the resumed one](bugs/import-interrupt-late-write.md)
- [A low `--rate` did not slow a short import](bugs/import-rate.md)
- [After a loss, an import refilled accounts that users had deleted](bugs/import-revives-deleted-account.md)
- [A power cut made a backfill skip lines](bugs/import-state-not-synced.md)
- [`import --keep-going` stopped at a line that only the owner refused](bugs/import-stops-at-refused-line.md)
- [An import succeeds after a loss](bugs/import-succeeds-after-loss.md)
- [`import --keep-going` stopped at a long line](bugs/keep-going-long-line.md)
- [The change stream took a user's delete for a backfill's marker](bugs/marker-collection-drops-delete.md)
- [The documented migration lost edits](bugs/migration-rollout-loses-edits.md)
- [A resumed backfill failed although every record was right](bugs/resumed-import-fails-although-right.md)
- [A resumed backfill silently kept deleted accounts](bugs/resumed-import-keeps-deleted-account.md)
- [A resumed backfill skips an account](bugs/resumed-import-skips-account.md)
- [A resumed backfill timed out](bugs/resumed-import-times-out.md)
- [`rollback --all` outlasted its timeout](bugs/rollback-all-ignores-timeout.md)
- [A large interrupted rollback could not be resumed](bugs/rollback-cannot-resume.md)
- [A rollback was in conflict with a delete that it had caused](bugs/rollback-conflicts-with-own-expiry.md)
- [A rollback of deleted large records exceeded the memory limit](bugs/rollback-exceeds-memory.md)
- [A small rollback took eight writes](bugs/rollback-not-atomic.md)
- [A rollback starved behind checkpoints](bugs/rollback-starves-behind-checkpoints.md)
- [A rollback reported success after its writes were lost](bugs/rollback-succeeds-after-loss.md)
- [A rollback that began during a failover deleted a later post](bugs/rollback-undoes-later-write.md)
- [The runbook's list of accounts to roll back was wrong](bugs/undo-deploy-drops-accounts.md)

### Backup, restore and rebuild

- [A backup's cleanup restarted at its first batch](bugs/backup-cleanup-restarts-at-first-batch.md)
- [A recovery hid the source's loss from the backup](bugs/backup-forgets-after-loss-report.md)
- [A backup followed its source's loss](bugs/backup-goes-backward.md)
- [A backup of a later version was reported as malformed](bugs/backup-hides-later-version.md)
- [`backup` and `verify` ignored the proposal of a rolled-back map](bugs/backup-ignores-proposal.md)
- [A backup silently omitted a write that only a running witness held](bugs/backup-omits-running-witness-write.md)
- [A backup omits a write that only a witness has stored](bugs/backup-omits-witness-write.md)
- [A backup trusted other content under one key](bugs/backup-reused-keys.md)
- [A backup reuses an object whose damage keeps its size and ETag](bugs/backup-reuses-damaged-object.md)
- [Backups succeeded with generations that could not be restored](bugs/backup-skips-damaged-object.md)
- [A backup trusted a map that was rolled back](bugs/backup-trusts-old-map.md)
- [A backup takes two histories under one key for the same](bugs/backup-trusts-reused-key.md)
- [A client stayed on the standby that was not promoted](bugs/client-stays-on-other-standby.md)
- [The earlier of two backups became the newest generation](bugs/earlier-backup-wins.md)
- [One expired record ended every export and rebuild of a corrupt shard](bugs/expired-record-blocks-rebuild.md)
- [A clock that is weeks ahead outruns a later restore](bugs/fast-bucket-clock-outruns-restore.md)
- [A directory marker made a destination non-empty](bugs/folder-marker.md)
- [`promote --force` left a source whose nodes were starting](bugs/forced-promotion-misses-starting-nodes.md)
- [A forced switchover relied on a stop that no disk had](bugs/forced-stop-not-saved.md)
- [The backup of a rolled-back map skipped shards that had checkpointed](bugs/map-repair-backs-up-nothing.md)
- [An earlier release leaves the catalog's copy stale](bugs/old-backup-stale-catalog-copy.md)
- [A restore of the third version is killed just after it wrote the map](bugs/old-restore-repeat-fails.md)
- [A promotion gave up on shards whose history the source was loading](bugs/promotion-abandons-loading-source.md)
- [A promotion left a reachable source running](bugs/promotion-leaves-source-running.md)
- [After a promotion, new writes can get `request_expired` (open)](bugs/promotion-refuses-new-requests.md)
- [A promotion without force stopped a healthy source](bugs/promotion-stops-draining-source.md)
- [The runbook's rebuild dropped an account that starts with U+FEFF](bugs/rebuild-drops-bom-account.md)
- [The runbook's rebuild dropped accounts without records](bugs/rebuild-drops-empty-accounts.md)
- [A rebuild drops the intact accounts of a damaged shard](bugs/rebuild-drops-intact-accounts.md)
- [A group that was newer than the backup skipped its backlog after `rebuild`](bugs/rebuild-drops-later-group.md)
- [After a loss without a report, `rebuild` left out the deletions that followed it](bugs/rebuild-misses-deletions-after-loss.md)
- [`rebuild` never ended while an account's records kept expiring](bugs/rebuild-never-ends-with-expiry.md)
- [`rebuild` refused two valid pairs of clusters](bugs/rebuild-refuses-valid-clusters.md)
- [`rebuild` took a different state for a later one](bugs/rebuild-removes-later-writes.md)
- [A rebuild reuses revisions](bugs/rebuild-reuses-revisions.md)
- [Without the damaged cluster's history, `rebuild` cannot tell a loss from a deletion](bugs/rebuild-without-history.md)
- [One expired record ended every rebuild from a cluster that refuses writes](bugs/refused-deletes-block-rebuild.md)
- [The repeat of a backup's part succeeded, but did not count](bugs/repeated-backup-part-is-ignored.md)
- [A restore deleted objects that it had not written](bugs/restore-deletes-nested-cluster.md)
- [A restored cluster with expiring records failed `verify`](bugs/restore-drops-first-expiry.md)
- [One restored log exceeds the smallest nodes](bugs/restore-exceeds-small-nodes.md)
- [A restore resumed that of another backup](bugs/restore-resumes-other-backup.md)
- [On a copy of a restored cluster of version 2, revisions were reused](bugs/restored-copy-skips-changes.md)
- [A restored cluster took a lost shard for an empty one](bugs/restored-shard-loss-is-silent.md)
- [A restored standby could not restart without `--standby-of`](bugs/restored-standby-forgets-endpoints.md)
- [The loss of a restore's stream passes verify](bugs/restored-stream-loss-passes-verify.md)
- [A later restore reused the revisions of an earlier one](bugs/restores-reuse-revisions.md)
- [A resumed restore worker stored an erased account](bugs/resumed-restore-stores-erased-bytes.md)
- [A rolled-back catalog hides a backup's newer generations](bugs/rolled-back-catalog-unnoticed.md)
- [The runbook's last repair brought back deleted data](bugs/runbook-repair-revives-deletions.md)
- [A backup copied nothing over a slow link](bugs/slow-link-backup-copies-nothing.md)
- [The rebuild refused a correct copy, and accepted a partial one](bugs/staging-write-refuses-rebuild.md)
- [A standby's copy claimed a history that it lacked](bugs/standby-copy-forgets-deletions.md)
- [A standby's restart hid its lag](bugs/standby-restart-hides-lag.md)
- [A repeated switchover called a stopped cluster the primary](bugs/stopped-cluster-called-primary.md)
- [A paused restore deleted a finished cluster's manifests](bugs/superseded-restore-deletes.md)
- [A switchover stopped the source while the standby was copying](bugs/switchover-during-initial-copy.md)
- [A lossless switchover gave `loss` changes](bugs/switchover-reports-false-loss.md)
- [Before `finalize-upgrade`, a backup omits a write that only a running witness holds](bugs/unfinalized-backup-omits-witness-write.md)
- [`verify` missed a damaged proposal that stops every start](bugs/verify-misses-damaged-proposal.md)
- [`verify` missed objects](bugs/verify-misses-objects.md)
- [`verify` repeated the error of a retained segment](bugs/verify-repeats-retained-segment.md)

### Clients, HTTP and commands

- [Abandoned attempts applied after later calls](bugs/abandoned-attempts-apply-again.md)
- [A cursor of the list of accounts omitted accounts after a switchover](bugs/account-cursor-crosses-switchover.md)
- [A list of accounts lost U+FEFF from its first name](bugs/account-list-drops-bom.md)
- [The advice to stop a node returned at the onset of a fault](bugs/advice-returns-at-fault-onset.md)
- [Bulk commands skipped names of only white space](bugs/blank-account-name-skipped.md)
- [Uniform delays marked a node of a small cluster as degraded](bugs/chance-degrades-small-cluster.md)
- [A clean stop cut off slow requests](bugs/clean-stop-cuts-requests.md)
- [Without TLS, a write that is damaged in transit was stored](bugs/client-frames-lack-checksum.md)
- [Running clients ignored the routes of an earlier bucket copy](bugs/client-keeps-old-routes.md)
- [Clients mix the state of two clusters](bugs/clients-mix-state-of-two-clusters.md)
- [A brief step of the clocks kept commit times in the future](bugs/clock-step-pins-commit-times.md)
- [A list of collections was that of no revision](bugs/collections-mix-revisions.md)
- [Commands that waited for a pipe survived SIGINT and SIGTERM](bugs/commands-ignore-signals.md)
- [An idle cluster refuses a write with many conditions](bugs/conditional-batch-refused-forever.md)
- [A damaged size hung a client's connection](bugs/damaged-frame-length-hangs.md)
- [A client kept damaged routes, or a damaged cluster ID](bugs/damaged-routes-never-heal.md)
- [A dry run of `declare-dead` omitted a shard whose recovery had just begun](bugs/dry-run-omits-new-recovery.md)
- [Duplicate entries split a log that fitted](bugs/duplicate-entries-split-log.md)
- [An empty environment variable counted as absent](bugs/empty-variable-counts-as-absent.md)
- [An export of a past time reported a loss after a clean restart](bugs/export-false-loss.md)
- [Exports fail far below their memory limit](bugs/exports-evicted-by-double-count.md)
- [A failed add named every possible cause](bugs/failed-add-names-no-cause.md)
- [A time in the far future changed its meaning](bugs/far-future-time-overflows.md)
- [A repeat of `declare-dead` over HTTP could declare a later process dead](bugs/http-declaration-selects-anew.md)
- [Routes ignored headers for a condition or an expiry](bugs/http-routes-ignore-headers.md)
- [The interfaces disagree on bad reads](bugs/interfaces-disagree-on-reads.md)
- [Small replies starved a large one](bugs/large-reply-starves.md)
- [Several requests of 5 MiB at once can exceed a small node's memory](bugs/largest-items-exceed-small-nodes.md)
- [A dead witness's late answer brought back writes that were reported as lost](bugs/late-answer-undoes-loss-report.md)
- [An idle small node refused parts of the largest request for many reads](bugs/longest-reads.md)
- [Many reads outlasted their timeout](bugs/many-reads-exceed-timeout.md)
- [One unavailable shard failed the other reads of a request](bugs/many-reads-fail-together.md)
- [Many reads of a healthy shard time out](bugs/many-reads-fail-when-healthy.md)
- [One of many reads fails at half of its timeout](bugs/many-reads-halve-timeout.md)
- [Reads that waited for the bucket made reads from memory fail](bugs/many-reads-halve-to-zero.md)
- [A running process stayed down after its successor had died](bugs/older-process-stays-down.md)
- [One shard's failing request stopped all table deletions of its node](bugs/one-shard-blocks-node-deletions.md)
- [A client that sent only operators' calls stayed on the stopped source](bugs/operator-client-stays-on-source.md)
- [One account's lookups delayed the others for longer](bugs/overcommitted-lookups-delay-turns.md)
- [Partitioned consumers skipped writes after a switchover into more shards](bugs/partition-restart-skips-backlog.md)
- [A pause of the nodes showed as a slow bucket](bugs/pause-blames-bucket.md)
- [A ping kept a client that read no reply](bugs/ping-restarts-reply-timer.md)
- [Polls over HTTP held large changes without a budget](bugs/polls-hold-large-changes.md)
- [A read waited for two equal reads of the bucket](bugs/read-waits-behind-equal-reads.md)
- [`ReadManyWithin` sent reads after `reserve` had refused one](bugs/reads-after-refusal.md)
- [A rebuilt copy answered for times whose history it lacked](bugs/rebuilt-copy-claims-history.md)
- [A recovery followed a running writer's stream](bugs/recovery-follows-running-writer.md)
- [The refusal of a large frame trusted an unverified call ID](bugs/refusal-trusts-damaged-call-id.md)
- [A chosen request ID matched another account's](bugs/request-id-matches-other-account.md)
- [A group's restart ended the leases that were still running](bugs/restart-ends-running-leases.md)
- [Restores, later standbys and rebuilt copies skipped inherited losses](bugs/restore-hides-loss-changes.md)
- [After a switchover, a repeated `qshard rollback` deleted users' writes](bugs/rollback-forgets-start-after-switchover.md)
- [A pushed update before the first routes](bugs/route-update-before-routes.md)
- [A full send buffer hid an export's progress](bugs/send-buffer-hides-export-progress.md)
- [A shard that served counted as recovering until its first flush](bugs/serving-shard-shown-recovering.md)
- [A silent name server kept clients from ever connecting](bugs/silent-name-server-blocks-clients.md)
- [A large write over a slow link never ended](bugs/slow-link-write-never-ends.md)
- [Rare polls counted as a node's silence](bugs/slow-polling-completes-no-call.md)
- [An outage that ends with PUTs of 3 s can delay writes for over 15 s](bugs/slow-puts-after-outage.md)
- [A write during an export made it fail](bugs/snapshot-resume-fails.md)
- [Deleting a user broke the example's timelines](bugs/social-deletion-breaks-timelines.md)
- [A long name stopped the example's consumer](bugs/social-long-follower.md)
- [A stalled HTTP export that yielded its slot could fail](bugs/stalled-export-loses-snapshot.md)
- [An idle node aborted a steady HTTP download](bugs/steady-download-is-aborted.md)
- [Steady exports of large values were aborted](bugs/steady-exports-are-aborted.md)
- [A brief step back of the clocks shortened lifetimes, and backdated commit times](bugs/step-back-shortens-lifetimes.md)
- [After a switchover the stream skipped the source's losses](bugs/switchover-hides-loss-changes.md)
- [A takeover's first writes can be flushed late in a brownout](bugs/takeover-writes-flush-late.md)
- [A hot shard's owner stayed nearly empty after the load had moved](bugs/target-outlasts-hot-shard.md)
- [Small replies overtake the frame of timelines](bugs/timelines-frame-is-overtaken.md)
- [`verify` reported no problem for a lost or damaged copy of a table list](bugs/verify-misses-table-list-copy.md)
- [A body that waited for memory got 400](bugs/waiting-body-gets-400.md)
- [Waits end early or late](bugs/waits-end-early-or-late.md)
- [Each write restarted the read of a wait](bugs/write-restarts-read-of-wait.md)

### TypeScript client

- [An aborted TypeScript rollback had the wrong `cause`](bugs/ts-aborted-rollback-cause.md)
- [In TypeScript, a page of accounts failed on a shard beyond it](bugs/ts-account-page-fails-on-later-shard.md)
- [A checksum made a TypeScript write exceed its frame](bugs/ts-checksum-exceeds-frame.md)
- [Modifying an exported record ended a TypeScript export](bugs/ts-export-aliased-cursor.md)
- [A TypeScript timeout was reported as `cursor_expired`](bugs/ts-false-cursor-expired.md)
- [`followChanges` threw in a long outage](bugs/ts-follow-outage.md)
- [The TypeScript client could accept a future `since`](bugs/ts-future-since-unchecked.md)
- [A TypeScript rollback to a time before the history deleted the account](bugs/ts-rollback-before-history.md)
- [A TypeScript rollback gave the wrong code for a deletion](bugs/ts-rollback-deletion-code.md)
- [A silent node delayed many pages of a TypeScript consumer](bugs/ts-silent-node-delays-changes.md)
- [The TypeScript client rejected the documented Kubernetes certificates](bugs/ts-tls-node-name.md)
- [The TypeScript `write` dropped conditions in its options](bugs/ts-write-ignores-options.md)

### Proxies and security

- [A corrected credentials file was never read](bugs/credentials-file-never-reread.md)
- [Idle TLS clients exceeded the memory limit](bugs/idle-tls-clients-exceed-memory.md)
- [A proxy that normalizes paths and shows nothing misdirects requests by default](bugs/invisible-proxy-misdirects.md)
- [The proxy dropped a misspelled condition](bugs/proxy-drops-misspelt-condition.md)
- [The packaged nginx missed three kinds of request](bugs/proxy-misses-routes.md)
- [A write that the proxy refused applied later](bugs/proxy-refused-write-applies-later.md)
- [The proxy refused a write that had applied](bugs/proxy-refuses-applied-write.md)
- [The proxy refuses a key with many dot segments](bugs/proxy-rejects-dotted-name.md)
- [A read token could report failed writes](bugs/read-token-reports-failures.md)
- [A reload accepted a damaged `ca.crt`](bugs/reload-accepts-damaged-ca.md)
- [A revoked token's open requests went on](bugs/revoked-token-open-http-requests.md)
- [A token with a scope read the whole change stream](bugs/scoped-token-reads-whole-stream.md)
- [The rest of an upload ran as requests](bugs/stalled-upload-runs-body.md)
- [A token with one verb could not finish its command](bugs/token-cannot-check-own-work.md)
- [A proxy that translated the nodes' host blocked every client](bugs/translated-host-breaks-welcome.md)

### Status and loss reports

- [Acknowledging losses through a time](bugs/acknowledge-through.md)
- [Drained node returns to status](bugs/drained-node-returns-to-status.md)
- [A dropped result made its shard count as silent](bugs/dropped-result-marks-shard-silent.md)
- [Status and the dry run omitted the witnesses that a shard waited for](bugs/dry-run-omits-silent-witnesses.md)
- [Loss reports break status](bugs/loss-reports-break-status.md)
- [Paused page says safe](bugs/paused-page-says-safe.md)
- [Probes added to the PUTs of a slow bucket](bugs/probes-burden-slow-bucket.md)
- [Ready while node lacks bucket](bugs/ready-while-node-lacks-bucket.md)
- [Status misled after a refused cold start](bugs/refused-start-misleads-status.md)
- [Running nodes shown silent](bugs/running-nodes-shown-silent.md)
- [A cluster on one rack](bugs/single-rack.md)
- [A controller's slow clock hid a loss from a consumer](bugs/slow-controller-clock-hides-loss.md)
- [`/readyz` of an idle cluster is polled every 6.5 s](bugs/sparse-readyz-false-503.md)
- [Status flaps with bucket](bugs/status-flaps-with-bucket.md)
- [The status did not say which cluster is the primary](bugs/status-hides-primary.md)

### The project's tests

- [The audit's test cut the power under its probes](bugs/audit-test-cuts-power-early.md)
- [The storage model's wait for idleness ignored the backlog of merges](bugs/model-test-outlasted-by-merges.md)
- [The checker probed nodes that it had not yet paused](bugs/pause-returned-early.md)
- [Faults that the tests missed](bugs/planted-faults.md)
- [The checker blamed an owner for a later epoch's loss report](bugs/superseded-start-follows-loss-report.md)
