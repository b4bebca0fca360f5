package main

const (
	rollbackFile     = "../client/rollback.go"
	rollbackPlanFile = "rollback/plan.go"
	backfillFile     = "../client/backfill.go"
	changedKeysFile  = "storage/reader/changed.go"
	e2ePackage       = "testing/e2e"
)

// jobMutations remove the rules by which a resumed rollback or backfill ends like an uninterrupted one.
var jobMutations = []mutation{
	replace("resumed-rollback-takes-new-start", rollbackFile, `if options.Start == "" {`, "if true {").
		withTest("../client", "TestRollbackResumesAfterCrashAtAnyStep").
		withTest(e2ePackage, "TestKilledRollbackCommandKeepsItsConflicts").
		withTest(e2ePackage, "TestRollbackOverHTTPResumesFromItsStart"),
	disable("resumed-rollback-ignores-loss", rollbackFile, `r.options.Start != ""`).
		withTest(e2ePackage, "TestRollbackResumesAfterLoss"),
	replace("resumed-rollback-waits-for-lost-index", rollbackFile, "min(position.NextIndex, ", "max(0, ").
		withTest(e2ePackage, "TestRollbackResumesAfterLoss"),
	replace("resumed-rollback-ignores-timeline", rollbackPlanFile,
		"if timelines.IsForeign(", "if false && timelines.IsForeign(").
		withTest(e2ePackage, "TestSavedPositionsDoNotApplyToEarlierCopyOfBucket"),
	replace("repeated-rollback-step-has-new-id", "rollback/rollback.go", "header.IfUnchangedAfter = r.BeforeRead",
		"header.IfUnchangedAfter, header.ID = r.BeforeRead, r.cluster.NewRequestID()").
		withTest(e2ePackage, "TestRepeatedRollbackStepReportsItsRecordsAndWritesOnce"),
	disable("resumed-backfill-trusts-positions-of-timeline", backfillFile, "parsed.Timeline != 0").
		withTest(e2ePackage, "TestSavedPositionsDoNotApplyToEarlierCopyOfBucket"),
	disable("backfill-ignores-loss-of-kept-change", "../client/backfillchanges.go",
		"isAccountDeleted || len(page.Rows) > 0").
		withTest(e2ePackage, "TestBackfillFailsAfterLossOfKeptChange"),
	replace("deletion-marker-ignored", changedKeysFile,
		"deletionIndex; isMarked {", "deletionIndex; false && isMarked {").
		withTest("../client", "TestBackfillResumesAfterCrashAtAnyStep").
		withTest(e2ePackage, "TestResumedImportAppliesLinesBehindItsUnansweredAccountDeletion"),
	replace("deletion-marker-ignored-in-history", changedKeysFile,
		"return isFound && marker.Revision.Index == deletionIndex, err", "return false, err").
		withTest(e2ePackage, "TestResumedImportAppliesLinesBehindItsUnansweredAccountDeletion").
		withTest("storage", "TestMatchesModel"),
	replace("deletion-marker-outlives-deletion", "storage/compaction/step.go",
		"return max(r.CoveredIndex, account.DeletionIndex) + 1",
		"return max(r.CoveredIndex+1, account.DeletionIndex)").
		withTest("storage", "TestMatchesModel"),
	disable("deletion-marker-accepted-at-version-4", "core/replica/operations_v4.go",
		"write.DeleteAccount && write.OperationCount > 0").
		withTest("testing/sim", "TestDeletionWithMarkerNeedsFinalizedUpgrade"),
}
