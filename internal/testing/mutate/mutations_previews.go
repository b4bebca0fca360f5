package main

const previewsFile = "core/recovery/previews.go"

var previewMutations = []mutation{
	replace("preview_needs_no_seal", recoveryFile, "r.isActivated() && !r.dependsOnPreview()", "r.isActivated()").
		withTest("testing/sim", "TestScenarioSegmentAfterPreviewIsRecovered"),
	replace("preview_ignores_later_segment", previewsFile, "contents.EndKey != stream.previewedEndKey || ", "").
		withTest("testing/sim", "TestScenarioSegmentAfterPreviewIsRecovered"),
	replace("preview_ignores_clean_seal", previewsFile, " || contents.IsClean", "").
		withTest("testing/sim", "TestScenarioCleanSealAfterPreviewAwaitsWitnesses"),
	replace("preview_needs_no_listing", previewsFile, "r.assumesEmptiness && r.isCheckingEmptiness ||", "false ||").
		withTest("testing/sim", "TestScenarioPreviewAwaitsListingOfTables"),
	replace("preview_ignores_table_beyond_log", "storage/integrity/constraint.go",
		" && !o.revision.IsAfter(logEnd)", "").
		withTest("storage/integrity", "TestOrphansAreCoveredOnlyByLogWithEntries"),
	replace("preview_keeps_wrong_loss_report", "control/clustermap/losses.go", "report.LastPosition == end", "true").
		withTest("testing/sim", "TestScenarioSegmentAfterPreviewIsRecovered"),
	replace("late_answer_undoes_loss", logEndFile, "return limit", "return end").
		withTest("testing/sim", "TestScenarioLateAnswerOfDeadWitnessUndoesNoLoss"),
	replace("report_limits_end_before_streams", "core/recovery/responses.go",
		"if r.awaitsStreamsBeyondReport(highest) {", "if false {").
		withTest("testing/sim", "TestScenarioLateAnswerBesideSegmentAfterPreviewKeepsWrite"),
	replace("preview_report_bars_witness", logEndFile, "!highestLogEnd.IsAfter(report.LastPosition)",
		"(true || highestLogEnd.IsZero())").withTest("testing/sim", "TestScenarioSegmentAfterPreviewIsRecovered"),
	replace("rolled_back_map_keeps_lease", "core/lease/lease.go", " || l.isRolledBack", "").
		withTest("testing/sim", "TestSurvivorThatHasFoundRollbackHoldsNoLease"),
	replace("refused_commit_is_repeated", numberedFile, "if s.refusal != nil {", "if false {").
		withTest(mapPackage, "TestRefusedCommitDoesNotCreateLostNumber"),
	replace("availability_hung_poll_is_gap", "core/mappoll.go", "startedAt >= s.lastGapAt ||", "true ||").
		withTest("testing/sim", "TestScenarioHungPollRepeatsNoStreamCheck"),
}
