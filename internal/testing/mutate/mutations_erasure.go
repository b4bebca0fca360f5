package main

const (
	checkerFile    = "core/erasure/checker.go"
	permitsFile    = "core/erasure/permits.go"
	departuresFile = "core/erasure/departures.go"
	redactionFile  = "core/logstream/redaction.go"
	settlingFile   = "core/logstream/settling.go"
)

var erasureMutations = []mutation{
	replace("erasure_puts_never_expire", permitsFile, "case nowMs == 0:", "case nowMs >= 0:").
		withTest("testing/sim", "TestScenarioLateSegmentOfSilentProcessIsRefusedAfterErasure"),
	disable("erasure_permit_precedes_its_map", permitsFile, "candidate.mapVersion > p.GetMap().Version").
		withTest("core/erasure", "TestPermitCountsFromStartOfReadAndWaitsForItsMap"),
	disable("erasure_write_outlasts_permit", permitsFile, "p.getRemainingTime() < p.lifetime/3").
		withTest("testing/sim", "TestScenarioWritesAreRefusedBeforeTheirFlushWouldExpire"),
	replace("erasure_peers_renew_no_permit", permitsFile, "p.offerPermit(received)", "_ = received").
		withTest("testing/sim", "TestScenarioPeersRenewExpiryOfProcessWithoutGets"),
	disable("erasure_retry_ignores_content", "bucket/expiry.go", "!isCurrent()").
		withTest("testing/sim", "TestScenarioRetriedPutStoresNoErasedValue"),
	replace("erasure_permit_outlives_step_of_clock", "core/core.go", "c.permits.DropExpiredPermit()", "").
		withTest("testing/sim", "TestScenarioErasureOutlastsFaultOfBucket"),
	replace("erasure_flush_without_map_reads_no_manifest", "core/logstream/redaction.go", " && !needsManifests()", "").
		withTest("testing/sim", "TestScenarioErasureOutlastsFaultOfBucket"),
	replace("erasure_part_claims_completion", "storage/erasure/rewrite.go", "< len(r.steps) {", "< 0 {").
		withTest("storage", "TestErasureOutlastsTakeovers"),
	replace("erasure_table_retried_by_former_owner", "storage/job.go", "!j.shard.isStopped.Load()", "true").
		withTest("testing/sim", "TestScenarioRetriedPutStoresNoErasedValue"),
	replace("erasure_redacts_needed_entries", redactionFile, "end.Epoch < entry.DurableEpoch",
		"end.Epoch <= entry.DurableEpoch").
		withTest("testing/sim", "TestScenarioOutageBeyondExpiryEndsWithAllEntriesFlushed"),
	disable("erasure_upload_outlasts_expiry", "bucket/s3store/signing.go", "err == nil && e.hasPassed(expiryMs)").
		withTest("bucket/s3store", "TestUploadOutlastsItsExpiryOnlyIfThatIsRenewed"),
	disable("erasure_precedes_expiry_of_tables", checkerFile, "c.Engine.GetSettledIndex(q.shard) < q.deletion.Index").
		withTest("testing/sim", "TestScenarioErasureIsReportedOnlyOnceLateTableHasExpired"),
	disable("erasure_ignores_down_holder", departuresFile, "m.GetState(process) != clustermap.Up").
		withTest("core/erasure", "TestHolderWithoutWatermarkDelaysErasureUntilItsPutsExpire"),
	disable("erasure_ignores_departed_holder", departuresFile, "slices.ContainsFunc(d.recent, isUnsettled)").
		withTest("core/erasure", "TestHolderWithoutWatermarkDelaysErasureUntilItsPutsExpire"),
	replace("erasure_ignores_watermarks", checkerFile, "c.checkWatermarks(q)", "c.enqueueInventory(q)").
		withTest("testing/sim", "TestScenarioErasurePurgesSuccessor"),
	replace("erasure_precedes_expiry_of_segment", settlingFile, " && s.expiryTimes[count-s.removedCount] <= now", "").
		withTest("core/logstream", "TestDeletedSegmentCountsUntilListingAfterItsExpiryLacksIt"),
	disable("erasure_trusts_deletion", settlingFile, "isSlot && !IsSeal(int(object.SizeBytes))").
		withTest("core/logstream", "TestDeletedSegmentCountsUntilListingAfterItsExpiryLacksIt"),
	replace("erasure_watermark_omits_unclaimed_files", "storage/cache/catalog.go",
		"shard.unclaimed.Len() > 0 || ", "").
		withTest("testing/sim", "TestScenarioReportedErasureCoversCacheOfFormerOwner"),
	replace("erasure_trusts_any_bucket", "core/erasure/inventory.go", "isEnforced, err = c.probeExpiry(ctx)",
		"isEnforced = true").withTest("testing/sim", "TestScenarioOwnerAloneReportsErasureAndNamesIgnoredExpiry"),
	replace("erasure_failed_load_confirms_cache", "storage/following.go", "\t\t\te.warming.loadCount--\n",
		"\t\t\te.warming.loadCount, f.unconfirmedAt = e.warming.loadCount-1, 0\n").
		withTest("storage", "TestConnectedSuccessorWithoutBucketErasesAccount"),
	replace("erasure_restart_renews_cache", "server/node/cacheexpiry.go", "time.ParseDuration(string(text))",
		"time.ParseDuration(string(text[:0]))").
		withTest("server/node", "TestRestartsDoNotProlongRetentionOfCacheFiles"),
	replace("erasure_refusal_corrects_no_clock", "bucket/s3store/signing.go",
		"s.httpClient.clock.recordRefusal(expiry.signedMs)", "").
		withTest("bucket/s3store", "TestRenewedPutSucceedsBehindProxyWithLateClock"),
	replace("erasure_denial_counts_as_expiry", "core/erasure/inventory.go", "err = put(maxPutLifetime)",
		"return true, nil").withTest("core/erasure", "TestExpiryCountsAsEnforcedOnlyIfValidPutIsAdmitted"),
	replace("erasure_ignores_puts_of_previous_release", "storage/collect.go", "s.expectLateTablesV4(now)", "").
		withTest("storage", "TestLateTableWithoutExpiryIsCollected"),
	replace("erasure_late_table_never_listed", "storage/collect.go", "now-state.listedAt >= maxListingInterval",
		"false").withTest("storage", "TestLateTableWithoutExpiryIsCollected"),
}
