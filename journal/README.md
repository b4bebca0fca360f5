# Journal

One file for each key decision or bug: the problem, the options tried with their numbers, and the wrong guesses. Today's behaviour and
figures are in [docs/](../docs).

| Area | Entries |
|---|---|
| Protocol | [the unflushed window](unflushed-window.md), [brownouts](brownouts.md), [fencing](fencing.md), [recovery](recovery.md), [flushing a recovered tail](recovered-tail.md), [the stream span](stream-span.md), [directories in segments](segment-directories.md), [the commit policy](commit-policy.md), [the hedge budget](hedge-budget.md), [linked witness fragments](linked-witness-fragments.md), [fewer hops](fewer-hops.md), [the bucket's identity](bucket-identity.md), [the store's requirements](store-requirements.md), [a backup after a power cut](backup-after-power-cut.md), [one commit point for the map](map-commit-point.md), [epochs after a cold start](cold-start-epochs.md), [timelines](timelines.md), [a standby follows its source](standby-follows-source.md), [switchover and promotion](switchover-and-promotion.md), [drills of a standby](standby-drills.md) |
| Control | [the controller](controller.md), [placement](placement.md), [weights](weights.md), [degraded nodes](degraded-nodes.md), [one resolver](one-resolver.md), [hot nodes](hot-nodes.md), [slow links](slow-links.md), [restarts](restarts.md), [settings in the map](cluster-settings.md), [rolling upgrades](rolling-upgrade.md), [automatic declarations of death](automatic-declaration.md), [one lease](one-lease.md), [one election](one-election.md) |
| Overload | [the first design](overload.md), [admission](admission.md), [overload in the client](client-overload.md), [one flow control](flow-control.md), [staying within the memory limit](memory-limit.md), [credits and pushed routes](thin-client.md), [the tails of overload](overload-tails.md), [three missed bounds](scenario-latencies.md), [failovers with saturated processors](saturated-failovers.md), [false overload and shared reads](shared-reads.md) |
| Speed | [the baseline](baseline.md), [the data path](transport.md), [stalls of the event loop](loop-stalls.md), [failover time](failover-time.md), [indexed successors](indexed-successors.md), [the write path](write-path.md), [the backlog of a failover](failover-backlog.md), [the log limit](log-limit.md), [batched lookups and sends](batched-lookups.md), [workers](workers.md), [fixed rates](fixed-rates.md), [memory](memory.md), [coalescing](coalescing.md), [client batching](client-batching.md), [the load generator](load-generator.md), [the aged benchmark](aged-benchmark.md), [the capacity benchmark](capacity-benchmark.md), [separate machines](separate-machines.md), [where the time goes](where-the-time-goes.md), [slow storms](storms.md), [large shards and clusters](scale.md) |
| Single runs | the [first](first-version-figures.md), [second](second-version-figures.md), [third](third-version-figures.md) and [fifth](fifth-version-figures.md) version |
| Storage | [memtable](memtable.md), [table format](table-format.md), [compaction](compaction-policy.md), [sealed runs](sealed-runs.md), [the window of rewrites](rewrite-window.md), [history by key range](history-by-key-range.md), [heads](heads.md), [keys apart from values](keys-and-values.md), [the disk cache](disk-cache.md), [small disks](small-disks.md), [the working set](working-set.md), [read latency](read-latency.md), [manifest validation](manifest-validation.md), [verify](verify.md), [bounded reads](bounded-reads.md), [history](history.md), [expiring PUTs](expiring-puts.md), [absent objects](absent-objects.md), [erasure](erasure-invariants.md) and [its confirmation](erasure-confirmation.md), [its deadline](erasure-deadline.md), [the packages of storage](storage-packages.md), [storage targets](storage-targets.md), [the CPU of storage](storage-cpu.md), [cheap lookups](cheap-lookups.md), [merged rows](merged-rows.md), [bucket requests](bucket-scheduler.md), [sporadic 503s](sporadic-throttling.md), [Ceph, R2 and MinIO](other-stores.md), [the S3 stand-in](bucket-server.md), [the cost of many tables](table-count.md), [the cache's catalog](cache-catalog.md), [table lists](table-lists.md), [the whole bill](whole-bill.md) |
| Interfaces | [client retries](client-retries.md), [adds, appends and checks](resolved-operations.md), [filters and consumer groups](consumer-groups.md), [rollback in the node](rollback-in-node.md), [expiry](expiry.md), [atomic and waiting reads](waiting-reads.md), [the TypeScript client](typescript-client.md), [the change stream](change-stream.md), [gaps in a consumer](stream-gaps.md), [rollback and backfill](repair-tools.md), [resuming them](resumed-jobs.md), [HTTP](http-api.md), [its CPU time](http-speed.md), [proxies that change paths](proxy-paths.md), [the speed of each interface](interfaces.md), [import](import.md), [the dev cluster](dev-cluster.md), [credentials](credentials.md), [tokens with a scope](scoped-tokens.md), [Secrets, balancers and forwarded ports](orchestrators.md), [limits on connections](connection-limits.md), [metrics and logs](visibility.md), [health](health.md), [steady status and the proxy](steady-status.md), [backup](backup.md), [its rotating checks](backup-rotation.md), [copies on the server](backup-server-copy.md), [its workers](backup-workers.md), [the rebuild](rebuild-command.md), [the examples](examples.md) |
| Verification | [simulation](simulation.md), [mutation testing](mutation-testing.md), [seeds that catch mutations](seeds-catch-mutations.md), [the black-box checker](black-box-checker.md), [one harness](one-harness.md), [strict checks](strict-checks.md), the [first](review.md), [second](second-review.md) and [third](third-review.md) design review, [the promise check](promise-check.md) and [its tools](promise-check-tools.md), [the tests of each promise](promise-tests.md), [tests under stalls](tests-under-stalls.md) |

## Bugs

Each says who found the bug, how it showed, its cause, the fix with its cost, and the test. The README lists the [open ones](../README.md#known-issues).

- [account-deletions-exceed-memory](account-deletions-exceed-memory.md)
- [account-list-drops-bom](account-list-drops-bom.md)
- [account-lists-exceed-memory](account-lists-exceed-memory.md)
- [acknowledge-through](acknowledge-through.md)
- [audit-test-cuts-power-early](audit-test-cuts-power-early.md)
- [backfill-applies-before-bad-operation](backfill-applies-before-bad-operation.md)
- [backup-cleanup-restarts-at-first-batch](backup-cleanup-restarts-at-first-batch.md)
- [backup-forgets-after-loss-report](backup-forgets-after-loss-report.md)
- [backup-goes-backward](backup-goes-backward.md)
- [backup-hides-later-version](backup-hides-later-version.md)
- [backup-ignores-proposal](backup-ignores-proposal.md)
- [backup-omits-running-witness-write](backup-omits-running-witness-write.md)
- [backup-omits-witness-write](backup-omits-witness-write.md)
- [backup-reused-keys](backup-reused-keys.md)
- [backup-reuses-damaged-object](backup-reuses-damaged-object.md)
- [backup-trusts-old-map](backup-trusts-old-map.md)
- [backup-trusts-reused-key](backup-trusts-reused-key.md)
- [bad-segment-keeps-later-ones](bad-segment-keeps-later-ones.md)
- [blank-account-name-skipped](blank-account-name-skipped.md)
- [blocked-inbound-port](blocked-inbound-port.md)
- [brief-ownership-delays-flush](brief-ownership-delays-flush.md)
- [bucket-copy-epochs-go-back](bucket-copy-epochs-go-back.md)
- [bucket-copy-with-wrong-clocks](bucket-copy-with-wrong-clocks.md)
- [bucket-fault-without-eviction](bucket-fault-without-eviction.md)
- [buffered-entry-restores-erased-bytes](buffered-entry-restores-erased-bytes.md)
- [busy-slow-owner-stays](busy-slow-owner-stays.md)
- [busy-successor-keeps-deleted-account](busy-successor-keeps-deleted-account.md)
- [canceled-poll-gives-not-owner](canceled-poll-gives-not-owner.md)
- [catch-up-after-loss](catch-up-after-loss.md)
- [change-consumer-slow-link](change-consumer-slow-link.md)
- [change-polls-exceed-memory](change-polls-exceed-memory.md)
- [checkpoints-starve-merges](checkpoints-starve-merges.md)
- [clean-stop-cuts-requests](clean-stop-cuts-requests.md)
- [client-frames-lack-checksum](client-frames-lack-checksum.md)
- [client-keeps-old-routes](client-keeps-old-routes.md)
- [clock-step-expires-new-cursor](clock-step-expires-new-cursor.md)
- [clocks-set-back-change-past](clocks-set-back-change-past.md)
- [cold-reads-block-warm-read](cold-reads-block-warm-read.md)
- [cold-reads-fail-warm-reads](cold-reads-fail-warm-reads.md)
- [cold-reads-starve-local-page](cold-reads-starve-local-page.md)
- [cold-start-refuses-reads](cold-start-refuses-reads.md)
- [commands-ignore-signals](commands-ignore-signals.md)
- [commit-time-before-request](commit-time-before-request.md)
- [concurrent-erasure-queries-say-false](concurrent-erasure-queries-say-false.md)
- [conditional-batch-refused-forever](conditional-batch-refused-forever.md)
- [continual-erasures-starve-merges](continual-erasures-starve-merges.md)
- [copy-cursor-skips-after-power-cut](copy-cursor-skips-after-power-cut.md)
- [copy-nodes-keep-running](copy-nodes-keep-running.md)
- [corrupt-shard-stops-other-checkpoints](corrupt-shard-stops-other-checkpoints.md)
- [crash-loop-delays-cold-start](crash-loop-delays-cold-start.md)
- [credentials-file-never-reread](credentials-file-never-reread.md)
- [cursor-partition-count](cursor-partition-count.md)
- [cut-off-owner-keeps-deleted-account](cut-off-owner-keeps-deleted-account.md)
- [cut-off-owner-retries-erased-table](cut-off-owner-retries-erased-table.md)
- [damaged-bound-stops-erasures](damaged-bound-stops-erasures.md)
- [damaged-frame-length-hangs](damaged-frame-length-hangs.md)
- [damaged-header-hides-lost-segment](damaged-header-hides-lost-segment.md)
- [damaged-routes-never-heal](damaged-routes-never-heal.md)
- [damaged-segment-blocks-erasure-queries](damaged-segment-blocks-erasure-queries.md)
- [damaged-segment-stops-other-shards](damaged-segment-stops-other-shards.md)
- [dead-follower-counts-as-reachable](dead-follower-counts-as-reachable.md)
- [death-during-rolling-restart-waits](death-during-rolling-restart-waits.md)
- [declaration-kills-later-process](declaration-kills-later-process.md)
- [declaration-of-replaced-node-times-out](declaration-of-replaced-node-times-out.md)
- [digest-misses-checksummed-values](digest-misses-checksummed-values.md)
- [disconnected-successor-keeps-deleted-account](disconnected-successor-keeps-deleted-account.md)
- [down-nodes-contend-for-map](down-nodes-contend-for-map.md)
- [down-peers-escape-isolation-timeout](down-peers-escape-isolation-timeout.md)
- [drain-of-down-node-skips-minimum](drain-of-down-node-skips-minimum.md)
- [drain-silently-dropped](drain-silently-dropped.md)
- [drained-node-returns-to-status](drained-node-returns-to-status.md)
- [drained-witnesses-block-recovery](drained-witnesses-block-recovery.md)
- [drains-leave-two-replicas](drains-leave-two-replicas.md)
- [dropped-declaration-applies-later](dropped-declaration-applies-later.md)
- [dropped-declaration-ends-node](dropped-declaration-ends-node.md)
- [dropped-result-marks-shard-silent](dropped-result-marks-shard-silent.md)
- [dry-run-omits-silent-witnesses](dry-run-omits-silent-witnesses.md)
- [duplicate-id-ends-running-node](duplicate-id-ends-running-node.md)
- [earlier-backup-wins](earlier-backup-wins.md)
- [earlier-release-lifts-fence-after-pause](earlier-release-lifts-fence-after-pause.md)
- [empty-delete-reply-counts-as-erased](empty-delete-reply-counts-as-erased.md)
- [empty-ranges-exceed-memory](empty-ranges-exceed-memory.md)
- [empty-variable-counts-as-absent](empty-variable-counts-as-absent.md)
- [erased-bytes-return](erased-bytes-return.md)
- [erasure-check-scans-new-data](erasure-check-scans-new-data.md)
- [erasure-overdue-with-long-history](erasure-overdue-with-long-history.md)
- [erasure-queries-livelock](erasure-queries-livelock.md)
- [expired-lease-keeps-shards](expired-lease-keeps-shards.md)
- [export-all-stops-at-corrupt-shard](export-all-stops-at-corrupt-shard.md)
- [export-false-loss](export-false-loss.md)
- [export-keeps-erased-tables](export-keeps-erased-tables.md)
- [exports-evicted-by-double-count](exports-evicted-by-double-count.md)
- [exports-postpone-is-erased](exports-postpone-is-erased.md)
- [fast-bucket-clock-outruns-restore](fast-bucket-clock-outruns-restore.md)
- [fence-escapes](fence-escapes.md)
- [first-poll-skips-writes](first-poll-skips-writes.md)
- [fluctuating-backlog-delays-move](fluctuating-backlog-delays-move.md)
- [folder-marker](folder-marker.md)
- [follow-hangs-after-restart](follow-hangs-after-restart.md)
- [foreign-map-lifts-fence](foreign-map-lifts-fence.md)
- [former-owner-checkpoints-erased-bytes](former-owner-checkpoints-erased-bytes.md)
- [full-buffers-deadlock](full-buffers-deadlock.md)
- [future-time-omits-writes](future-time-omits-writes.md)
- [half-down-slow-gets](half-down-slow-gets.md)
- [half-ignores-clean-stops](half-ignores-clean-stops.md)
- [half-without-bucket-not-evicted](half-without-bucket-not-evicted.md)
- [has-more-false-before-deletion](has-more-false-before-deletion.md)
- [heads-rewrite-invalid-manifest](heads-rewrite-invalid-manifest.md)
- [history-manifests-exceed-memory](history-manifests-exceed-memory.md)
- [history-merges-starve-erasure](history-merges-starve-erasure.md)
- [history-read-refuses-all-writes](history-read-refuses-all-writes.md)
- [hot-shard-merges-stop-writes](hot-shard-merges-stop-writes.md)
- [hung-gets-delay-overdue-flush](hung-gets-delay-overdue-flush.md)
- [idle-controller-without-bucket](idle-controller-without-bucket.md)
- [idle-shard-keeps-expired-versions](idle-shard-keeps-expired-versions.md)
- [idle-tls-clients-exceed-memory](idle-tls-clients-exceed-memory.md)
- [import-interrupt-late-write](import-interrupt-late-write.md)
- [import-rate](import-rate.md)
- [import-revives-deleted-account](import-revives-deleted-account.md)
- [import-state-not-synced](import-state-not-synced.md)
- [import-succeeds-after-loss](import-succeeds-after-loss.md)
- [is-erased-never-ends](is-erased-never-ends.md)
- [joiners-take-map-without-joining](joiners-take-map-without-joining.md)
- [keep-going-long-line](keep-going-long-line.md)
- [killed-consumer-torn-line](killed-consumer-torn-line.md)
- [lagging-consumers-delay-live-consumer](lagging-consumers-delay-live-consumer.md)
- [large-batch-blocks-conditions](large-batch-blocks-conditions.md)
- [large-reply-starves](large-reply-starves.md)
- [large-value-refills-exceed-memory](large-value-refills-exceed-memory.md)
- [large-values-drain](large-values-drain.md)
- [late-durable-point-false-corruption](late-durable-point-false-corruption.md)
- [late-segment-of-up-node-counts-as-erased](late-segment-of-up-node-counts-as-erased.md)
- [late-table-outlives-erasure](late-table-outlives-erasure.md)
- [learner-end-blocks-recovery](learner-end-blocks-recovery.md)
- [light-account-not-retried](light-account-not-retried.md)
- [list-restarts](list-restarts.md)
- [live-copy-never-starts](live-copy-never-starts.md)
- [loading-shard-blocks-follow](loading-shard-blocks-follow.md)
- [long-cursor-file-unreadable](long-cursor-file-unreadable.md)
- [long-erasure-refuses-writes](long-erasure-refuses-writes.md)
- [longest-reads](longest-reads.md)
- [longest-retention-rewrites-manifests](longest-retention-rewrites-manifests.md)
- [loss-reports-break-status](loss-reports-break-status.md)
- [lost-bound-hides-old-manifest](lost-bound-hides-old-manifest.md)
- [lost-deletion-reported-erased](lost-deletion-reported-erased.md)
- [lost-deletion-wait-never-ends](lost-deletion-wait-never-ends.md)
- [lost-last-segment](lost-last-segment.md)
- [lost-map-blocks-witness-stop](lost-map-blocks-witness-stop.md)
- [lost-table-beside-orphan](lost-table-beside-orphan.md)
- [manifest-copy-not-stored-again](manifest-copy-not-stored-again.md)
- [many-reads-exceed-timeout](many-reads-exceed-timeout.md)
- [many-reads-fail-together](many-reads-fail-together.md)
- [many-reads-fail-when-healthy](many-reads-fail-when-healthy.md)
- [many-reads-halve-timeout](many-reads-halve-timeout.md)
- [many-reads-halve-to-zero](many-reads-halve-to-zero.md)
- [many-shards-cache-keeps-deleted-account](many-shards-cache-keeps-deleted-account.md)
- [many-shards-restart-exceeds-memory](many-shards-restart-exceeds-memory.md)
- [many-versions-time-out-past-read](many-versions-time-out-past-read.md)
- [map-repair-backs-up-nothing](map-repair-backs-up-nothing.md)
- [map-repair-empties-shard](map-repair-empties-shard.md)
- [map-rolled-back-to-copy](map-rolled-back-to-copy.md)
- [marker-collection-drops-delete](marker-collection-drops-delete.md)
- [merge-output-explodes](merge-output-explodes.md)
- [merge-over-table-limit](merge-over-table-limit.md)
- [migration-rollout-loses-edits](migration-rollout-loses-edits.md)
- [name-server-outage-stops-flushes](name-server-outage-stops-flushes.md)
- [new-addresses-delay-recovery](new-addresses-delay-recovery.md)
- [old-backup-stale-catalog-copy](old-backup-stale-catalog-copy.md)
- [old-client-empty-changes](old-client-empty-changes.md)
- [old-restore-repeat-fails](old-restore-repeat-fails.md)
- [omitted-stream-keeps-erased-bytes](omitted-stream-keeps-erased-bytes.md)
- [one-failed-get-lifts-fence](one-failed-get-lifts-fence.md)
- [one-fast-clock-drops-history](one-fast-clock-drops-history.md)
- [overloaded-small-nodes-refuse-all](overloaded-small-nodes-refuse-all.md)
- [partition-without-majority](partition-without-majority.md)
- [partition-zero-accepts-any-cursor](partition-zero-accepts-any-cursor.md)
- [past-export-of-empty-account-changes](past-export-of-empty-account-changes.md)
- [past-read-blocks-reads](past-read-blocks-reads.md)
- [past-read-copies-memtable](past-read-copies-memtable.md)
- [past-read-never-ends](past-read-never-ends.md)
- [paused-page-says-safe](paused-page-says-safe.md)
- [paused-replicas-declared-dead](paused-replicas-declared-dead.md)
- [peer-buffers-not-reserved](peer-buffers-not-reserved.md)
- [periodic-consumer-starves](periodic-consumer-starves.md)
- [ping-restarts-reply-timer](ping-restarts-reply-timer.md)
- [planted-faults](planted-faults.md)
- [preupgrade-copy-reuses-revisions](preupgrade-copy-reuses-revisions.md)
- [probes-burden-slow-bucket](probes-burden-slow-bucket.md)
- [proposal-read-expires-lease](proposal-read-expires-lease.md)
- [proxy-drops-misspelt-condition](proxy-drops-misspelt-condition.md)
- [proxy-refused-write-applies-later](proxy-refused-write-applies-later.md)
- [proxy-refuses-applied-write](proxy-refuses-applied-write.md)
- [proxy-rejects-dotted-name](proxy-rejects-dotted-name.md)
- [queued-heartbeats-set-time-back](queued-heartbeats-set-time-back.md)
- [queued-reports-delay-eviction](queued-reports-delay-eviction.md)
- [random-key-queue-slows-lists](random-key-queue-slows-lists.md)
- [read-fails-after-merges](read-fails-after-merges.md)
- [read-token-reports-failures](read-token-reports-failures.md)
- [read-waits-behind-equal-reads](read-waits-behind-equal-reads.md)
- [reads-after-refusal](reads-after-refusal.md)
- [ready-while-node-lacks-bucket](ready-while-node-lacks-bucket.md)
- [rebuild-drops-bom-account](rebuild-drops-bom-account.md)
- [rebuild-drops-empty-accounts](rebuild-drops-empty-accounts.md)
- [rebuild-drops-intact-accounts](rebuild-drops-intact-accounts.md)
- [rebuild-reuses-revisions](rebuild-reuses-revisions.md)
- [refills-exceed-memory](refills-exceed-memory.md)
- [refusal-trusts-damaged-call-id](refusal-trusts-damaged-call-id.md)
- [refused-node-overwrites-map](refused-node-overwrites-map.md)
- [refused-start-misleads-status](refused-start-misleads-status.md)
- [rejected-write-returns-after-loss](rejected-write-returns-after-loss.md)
- [rejection-blocks-shard](rejection-blocks-shard.md)
- [reload-accepts-damaged-ca](reload-accepts-damaged-ca.md)
- [repeated-poll-blocks-others](repeated-poll-blocks-others.md)
- [restart-drops-upgraded-history](restart-drops-upgraded-history.md)
- [restore-deletes-nested-cluster](restore-deletes-nested-cluster.md)
- [restore-exceeds-small-nodes](restore-exceeds-small-nodes.md)
- [restore-expiry-delays-erasure](restore-expiry-delays-erasure.md)
- [restore-resumes-other-backup](restore-resumes-other-backup.md)
- [restored-copy-skips-changes](restored-copy-skips-changes.md)
- [restored-segments-never-expire](restored-segments-never-expire.md)
- [restored-shard-loss-is-silent](restored-shard-loss-is-silent.md)
- [restored-stream-loss-passes-verify](restored-stream-loss-passes-verify.md)
- [restores-reuse-revisions](restores-reuse-revisions.md)
- [resumed-import-fails-although-right](resumed-import-fails-although-right.md)
- [resumed-import-keeps-deleted-account](resumed-import-keeps-deleted-account.md)
- [resumed-import-skips-account](resumed-import-skips-account.md)
- [resumed-import-times-out](resumed-import-times-out.md)
- [resumed-node-rejects-new-id](resumed-node-rejects-new-id.md)
- [returned-half-stays-down](returned-half-stays-down.md)
- [returned-nodes-behind-stalled-controller](returned-nodes-behind-stalled-controller.md)
- [reverse-list-revives-deleted-record](reverse-list-revives-deleted-record.md)
- [revoked-token-open-http-requests](revoked-token-open-http-requests.md)
- [rollback-all-ignores-timeout](rollback-all-ignores-timeout.md)
- [rollback-cannot-resume](rollback-cannot-resume.md)
- [rollback-conflicts-with-own-expiry](rollback-conflicts-with-own-expiry.md)
- [rollback-exceeds-memory](rollback-exceeds-memory.md)
- [rollback-not-atomic](rollback-not-atomic.md)
- [rollback-starves-behind-checkpoints](rollback-starves-behind-checkpoints.md)
- [rollback-succeeds-after-loss](rollback-succeeds-after-loss.md)
- [rollback-undoes-later-write](rollback-undoes-later-write.md)
- [rolled-back-catalog-unnoticed](rolled-back-catalog-unnoticed.md)
- [rolled-back-map-empties-shard](rolled-back-map-empties-shard.md)
- [rolling-kills-restart-recovery](rolling-kills-restart-recovery.md)
- [route-update-before-routes](route-update-before-routes.md)
- [runbook-repair-revives-deletions](runbook-repair-revives-deletions.md)
- [running-nodes-shown-silent](running-nodes-shown-silent.md)
- [saturated-rolling-kills](saturated-rolling-kills.md)
- [seal-previews](seal-previews.md)
- [second-failover-exceeds-memory](second-failover-exceeds-memory.md)
- [send-buffer-hides-export-progress](send-buffer-hides-export-progress.md)
- [short-pauses-skip-fence](short-pauses-skip-fence.md)
- [silent-name-server-blocks-clients](silent-name-server-blocks-clients.md)
- [silent-replicas-block-shard](silent-replicas-block-shard.md)
- [single-rack](single-rack.md)
- [slow-bucket-link-recovery-never-ends](slow-bucket-link-recovery-never-ends.md)
- [slow-bucket-majority-escapes-fence](slow-bucket-majority-escapes-fence.md)
- [slow-clock-cursor-skips-writes](slow-clock-cursor-skips-writes.md)
- [slow-connection-never-hedged](slow-connection-never-hedged.md)
- [slow-consumer-blocks-others](slow-consumer-blocks-others.md)
- [slow-controller-clock-hides-loss](slow-controller-clock-hides-loss.md)
- [slow-downloads-hold-result-budget](slow-downloads-hold-result-budget.md)
- [slow-get-probes-never-cancelled](slow-get-probes-never-cancelled.md)
- [slow-gets-expire-lease](slow-gets-expire-lease.md)
- [slow-gets-keep-fence](slow-gets-keep-fence.md)
- [slow-link-backup-copies-nothing](slow-link-backup-copies-nothing.md)
- [slow-link-write-never-ends](slow-link-write-never-ends.md)
- [slow-lookup-marks-peers-down](slow-lookup-marks-peers-down.md)
- [slow-map-read-restores-erased-bytes](slow-map-read-restores-erased-bytes.md)
- [slow-polling-completes-no-call](slow-polling-completes-no-call.md)
- [slow-puts-even-partition](slow-puts-even-partition.md)
- [slow-puts-majority-restarts](slow-puts-majority-restarts.md)
- [slow-puts-three-restarts](slow-puts-three-restarts.md)
- [slow-reader-fails-catch-up](slow-reader-fails-catch-up.md)
- [slow-upload-blocks-writes](slow-upload-blocks-writes.md)
- [small-node-failover-in-flood](small-node-failover-in-flood.md)
- [snapshot-resume-fails](snapshot-resume-fails.md)
- [social-deletion-breaks-timelines](social-deletion-breaks-timelines.md)
- [social-long-follower](social-long-follower.md)
- [sparse-readyz-false-503](sparse-readyz-false-503.md)
- [staging-write-refuses-rebuild](staging-write-refuses-rebuild.md)
- [stale-lower-bound-expires-cursor](stale-lower-bound-expires-cursor.md)
- [stale-map-deletes-answers](stale-map-deletes-answers.md)
- [stale-owner-says-caught-up](stale-owner-says-caught-up.md)
- [stalled-cache-disk-blocks-exit](stalled-cache-disk-blocks-exit.md)
- [stalled-cache-disk-blocks-reads](stalled-cache-disk-blocks-reads.md)
- [stalled-consumer-repeats-page](stalled-consumer-repeats-page.md)
- [stalled-export-loses-snapshot](stalled-export-loses-snapshot.md)
- [stalled-partition-blocks-time-checks](stalled-partition-blocks-time-checks.md)
- [stalled-upload-runs-body](stalled-upload-runs-body.md)
- [status-flaps-with-bucket](status-flaps-with-bucket.md)
- [steady-download-is-aborted](steady-download-is-aborted.md)
- [steady-exports-are-aborted](steady-exports-are-aborted.md)
- [stopped-restore-blocks-erasure](stopped-restore-blocks-erasure.md)
- [stopped-witnesses-block-recovery](stopped-witnesses-block-recovery.md)
- [stored-answers-outlive-erasure](stored-answers-outlive-erasure.md)
- [stored-heads-revive-deleted-record](stored-heads-revive-deleted-record.md)
- [superseded-restore-deletes](superseded-restore-deletes.md)
- [suspected-nodes-stay-up](suspected-nodes-stay-up.md)
- [token-cannot-check-own-work](token-cannot-check-own-work.md)
- [translated-host-breaks-welcome](translated-host-breaks-welcome.md)
- [trim-stops-at-lost-segment](trim-stops-at-lost-segment.md)
- [truncated-frames-block-gateway](truncated-frames-block-gateway.md)
- [ts-aborted-rollback-cause](ts-aborted-rollback-cause.md)
- [ts-account-page-fails-on-later-shard](ts-account-page-fails-on-later-shard.md)
- [ts-checksum-exceeds-frame](ts-checksum-exceeds-frame.md)
- [ts-export-aliased-cursor](ts-export-aliased-cursor.md)
- [ts-false-cursor-expired](ts-false-cursor-expired.md)
- [ts-follow-outage](ts-follow-outage.md)
- [ts-future-since-unchecked](ts-future-since-unchecked.md)
- [ts-rollback-before-history](ts-rollback-before-history.md)
- [ts-rollback-deletion-code](ts-rollback-deletion-code.md)
- [ts-silent-node-delays-changes](ts-silent-node-delays-changes.md)
- [ts-tls-node-name](ts-tls-node-name.md)
- [ts-write-ignores-options](ts-write-ignores-options.md)
- [two-deaths-stop-all-reads](two-deaths-stop-all-reads.md)
- [two-fast-clocks-drop-history](two-fast-clocks-drop-history.md)
- [two-stalled-frames-block-gateway](two-stalled-frames-block-gateway.md)
- [unapplied-proposal-blocks-shards](unapplied-proposal-blocks-shards.md)
- [undo-deploy-drops-accounts](undo-deploy-drops-accounts.md)
- [unfinalized-backup-omits-witness-write](unfinalized-backup-omits-witness-write.md)
- [unfinalized-copy-skips-changes](unfinalized-copy-skips-changes.md)
- [unplaced-timelines-do-not-rise](unplaced-timelines-do-not-rise.md)
- [unreachable-new-nodes-evict-cluster](unreachable-new-nodes-evict-cluster.md)
- [unreadable-seal-blocks-cold-start](unreadable-seal-blocks-cold-start.md)
- [unresolvable-node-regains-shards](unresolvable-node-regains-shards.md)
- [verify-misses-damaged-proposal](verify-misses-damaged-proposal.md)
- [verify-misses-objects](verify-misses-objects.md)
- [verify-repeats-retained-segment](verify-repeats-retained-segment.md)
- [waiting-body-gets-400](waiting-body-gets-400.md)
- [witness-clean-stop-drops-write](witness-clean-stop-drops-write.md)
- [write-burst-stops-flushes](write-burst-stops-flushes.md)
- [wrong-advertise](wrong-advertise.md)
- [yielding-stalls-consumers](yielding-stalls-consumers.md)
- [young-cursor-expires](young-cursor-expires.md)
