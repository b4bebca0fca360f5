package main

const (
	expiryFile           = "storage/expiry.go"
	expiryEvaluationFile = "storage/evaluation/expiry.go"
	expiryModelTest      = "TestExpiryMatchesModel"
	revivalTest          = "TestSlowClocksAndRollbackReviveNoExpiredRecord"
	expiryTimingTest     = "TestResultDoesNotDependOnWhenExpiryIsLogged"
	waitTest             = "TestWaitEndsWithWriteAlsoAfterFailover"
)

var expiryMutations = []mutation{
	replace("read_shows_expired_record", "storage/reader/page.go", "w.noteExpiry(next.ExpiresAtMs)", "false").
		withTest("testing/sim", expiryModelTest),
	replace("read_hides_record_without_delete", "storage/reader/page.go", "if w.due != nil {", "if false {").
		withTest("testing/sim", expiryModelTest),
	replace("condition_sees_expired_record", "storage/evaluation/evaluate.go", "	account.view = ",
		"	account.clock.DueMs = 0\n	account.view = ").
		withTest("testing/sim", expiryModelTest),
	replace("expiry_deletes_renewed_record", "storage/evaluation/state.go",
		" && state.expiresAtMs <= a.clock.DueMs {\n		a.addExpired(key, state.expiresAtMs)",
		" {\n		a.addExpired(key, min(state.expiresAtMs, a.clock.DueMs))").
		withTest("testing/sim", expiryModelTest),
	replace("add_drops_expiry", expiryEvaluationFile, "= previous.expiresAtMs", "= 0").
		withTest("testing/sim", expiryModelTest),
	replace("history_drops_expiry", "storage/compaction/versions.go", "ExpiresAtMs: next.ExpiresAtMs,", "").
		withTest("storage", "TestResultDoesNotDependOnWhenExpiryIsLogged"),
	replace("expiry_keeps_shard_time", expiryFile, "expired.LastExpiryMs*1000", "0").
		withTest("storage", "TestOwnClockDecidesNoExpiry"),
	replace("rollback_ignores_shard_time", expiryEvaluationFile, "<= clock.ShardMs", "< 0").
		withTest("testing/sim", revivalTest),
	replace("own_clock_expires_records", expiryFile, "clock.DueMs = e.getClusterTimeUs()",
		"clock.DueMs = e.getTimeUs()").
		withTest("storage", "TestOwnClockDecidesNoExpiry"),
	replace("expiry_ignores_bucket_clock", expiryFile, "e.BucketTimeUs != 0", "false").
		withTest("testing/sim", "TestFastClocksExpireNothing"),
	replace("unconfirmed_clock_expires_records", expiryFile, "case e.IsTimeUnconfirmed:", "case false:").
		withTest("storage", "TestUnconfirmedOrPausedClockDeletesNothing"),
	replace("sweep_forgets_later_expiry", "storage/expirysweep.go",
		"t.nextMs = table.SelectFirstExpiry(t.nextMs, next.ExpiresAtMs)", "").
		withTest("storage", "TestSweepOutlastsRefusalsAndTakeover"),
	replace("revision_precedes_expiry", "storage/reader/expirybound.go", "w.SkipsAccountExpiry ||", "true ||").
		withTest("storage", expiryTimingTest),
	replace("account_condition_ignores_expiry", "storage/evaluation/evaluate.go",
		"account.hasExpectedRevision = write.HasIfAccountRevision", "").withTest("storage", expiryTimingTest),
	replace("expiry_counts_as_edit", "storage/reader/past.go", "return h.lastEdit", "return h.last").
		withTest("storage", expiryTimingTest),
	replace("difference_shows_expired_record", "storage/reader/pastbatch.go", "w.noteExpiry(h.current.expiresAtMs)",
		"false").withTest("storage", expiryTimingTest),
	replace("expiry_ends_detached_snapshot", "storage/reads/read.go", "r.hasMissedTable &&", "r.hasMetDue &&").
		withTest("storage", "TestExportOutlastsCheckpointsWhileRecordsExpire"),
	replace("snapshot_follows_later_expiry", "storage/reads/snapshot.go", "position.Index == s.laterExpiryIndex ||",
		"").withTest("storage", "TestExportOutlastsCheckpointsWhileRecordsExpire"),
	replace("omitted_expiry_detaches_snapshot", "storage/reads/snapshot.go", "s.nowMs == 0 ||", "true ||").
		withTest("storage", "TestExportPinsNoMemtableForRecordsThatItOmits"),
	replace("expiry_ends_export_of_corrupt_shard", "storage/reads/expiry.go", "r.canIgnoreDue() &&", "false &&").
		withTest("storage", "TestCorruptShardExportsItsUnexpiredRecords"),
	replace("write_wakes_no_wait", "core/replica/owner.go", "o.host.waits.wakeAccount(entry)", "").
		withTest("testing/sim", waitTest),
	replace("client_trusts_silent_holder", "dispatch/connection.go", "l.heldCost == 0 ||", "true ||").
		withTest("testing/sim", waitTest),
}
