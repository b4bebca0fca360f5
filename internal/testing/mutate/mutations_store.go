package main

const (
	storeWatchTest = "TestViolationLastsWhileStoreBreaksRequirement"
	backupLossTest = "TestRestoreReportsLossUnlessReplicasRunOrStoppedCleanly"
)

// storeMutations remove the checks of the object store, and those of the evidence that a backup finds there.
var storeMutations = []mutation{
	replace("store_listing_not_probed", "bucket/s3store/probe.go",
		"return s.expectListed(groupContext, createdKeys)", "return nil").
		withTest("bucket/s3store", "TestCheckRequirementsRefusesWrongListings"),
	replace("store_conditions_not_checked_again", "bucket/s3store/watch.go", "s.checkRefusal(ctx, etags[0])", "").
		withTest("bucket/s3store", storeWatchTest),
	replace("store_violation_ends_without_probe", "bucket/s3store/watch.go", "s.CheckRequirements(ctx) == nil && ", "").
		withTest("bucket/s3store", storeWatchTest),
	replace("store_violation_refuses_nothing", "core/bucketguard/guard.go", "g.storeFault.Store(fault)", "_ = fault").
		withTest("core/bucketguard", "TestUnsafeStoreGetsOnlyFlushes"),
	replace("backup_trusts_map_of_crashed_nodes", "cli/backup/loss.go",
		"slices.Contains(found.running, process)", "true").
		withTest("cli/backup", backupLossTest),
	replace("backup_trusts_unsealed_stream", "cli/backup/loss.go", "if contents.IsClean {", "if _ = contents; true {").
		withTest("cli/backup", backupLossTest),
	replace("backup_destination_not_probed", "cli/backup.go", "t.CheckDestination = destination.CheckRequirements", "").
		withTest(e2ePackage, "TestBackupAndRestoreRefuseDestinationThatIgnoresConditions"),
	replace("backup_trusts_late_heartbeat", "control/heartbeat/heartbeat.go", "changeCount == 2", "changeCount == 1").
		withTest("cli/backup", backupLossTest),
}
