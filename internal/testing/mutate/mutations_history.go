package main

const (
	changesFile = "storage/changelog/changes.go"
	pollFile    = "core/changefeed/poll.go"
	filterFile  = "format/change/filter.go"
	groupFile   = "server/groups/group.go"
	commitFile  = "server/groups/lease.go"
	pastFile    = "storage/reader/past.go"
)

var changeMutations = []mutation{
	replace("emit-changes-before-flush", "storage/serving.go", "Durable: s.durable", "Durable: s.applied").
		withTest("storage", "TestRepeatedDeletionsOfOneAccountDoNotStallChanges"),
	replace("emit-changes-of-deleted-account", changesFile, "case deletionIndex == 0:", "case true:").
		withTest("storage", "TestRepeatedDeletionsOfOneAccountDoNotStallChanges"),
	replace("repeat-stored-change", changesFile,
		"Position().Index > query.AfterIndex", "Position().Index >= query.AfterIndex").
		withTest("storage", "TestMatchesModel"),
	replace("skip-change-after-full-page", changesFile,
		"page.EndIndex, page.HasMore = index-1, true", "page.EndIndex, page.HasMore = index, true").
		withTest("storage", "TestHistoryMatchesModelBetweenPages"),
	disable("ignore-stored-deletions", "storage/changelog/intervals.go", "!s.hasStoredDeletions").
		withTest("storage", "TestMatchesModel"),
	replace("omit-loss-change", pollFile, "return all[first:end]", "return nil").
		withTest("core/changefeed", "TestLossOfConsumedEntriesRewindsTheCursor"),
	replace("start-stalled-shard-at-time", "core/changefeed/lowerbounds.go", "last.Epoch, last.Index+1", "0, 0").
		withTest("testing/sim", "TestStalledCursorOutlastsRestartWithClocksSetBack").
		withTest("testing/sim", "TestStalledCursorAfterClockCorrectionOmitsEarlierWrite"),
	replace("announce-no-durable-point", "core/replica/host.go", "h.durablePoints.maybeAnnounce()", "").
		withTest("testing/sim", "TestRestartedWitnessOpensCursorWhileReplicasArePaused"),
	disable("emit-unconfirmed-changes", pollFile, "section.State != change.Failed").
		withTest("core/changefeed", "TestUnconfirmedShardIsNotCaughtUp"),
	replace("seek-skips-unseekable-versions", pastFile, "return p.openVersionsAt(key.GetVersionSeekKey(targetIndex))",
		"start := key.GetVersionSeekKey(targetIndex)\n"+
			"if targetIndex == 0 { start.Name[len(start.Name)-10]++ }\nreturn p.openVersionsAt(start)").
		withTest("storage", "TestPastExportMatchesLogAmongManyVersions"),
	replace("seekable-versions-before-upgrade", "storage/job.go",
		"bool { return e.GetClusterVersion() >= clusterversion.V5 }", "bool { return true }").
		withTest("storage", "TestPastExportMatchesLogAmongManyVersions"),
	replace("seek-beyond-past-version", pastFile, "[]uint64{p.index, p.cursorIndex}",
		"[]uint64{p.index - 1, p.cursorIndex}").
		withTest("storage", "TestPastExportMatchesLogAmongManyVersions"),
	replace("seek-beyond-cursor-version", pastFile, "[]uint64{p.index, p.cursorIndex}", "[]uint64{p.index}").
		withTest("storage", "TestDifferenceContinuesAfterManyOverwritesOfItsCursor"),
	replace("ignore-account-prefix", filterFile, "string(write.Account[:prefixBytes]) != f.AccountPrefix", "false").
		withTest("format/change", "TestFilterSelectsAccountsCollectionsAndDeletions"),
	replace("filter-omits-account-deletion", filterFile,
		" || write.DeleteAccount {\n\t\treturn true", " {\n\t\treturn true").
		withTest("format/change", "TestFilterSelectsAccountsCollectionsAndDeletions"),
	replace("filter-keeps-other-collections", filterFile,
		"write.DeleteAccount {\n\t\treturn encoded", "true {\n\t\treturn encoded").
		withTest("format/change", "TestFilterSelectsAccountsCollectionsAndDeletions"),
	replace("group-echoes-in-stream", filterFile, "record.IsReservedAccount(write.Account)", "false").
		withTest(e2ePackage, "TestStaleMemberCannotCommitAndItsPageComesAgain"),
	replace("stale-member-commits", commitFile, "p.revision != revision", "false").
		withTest("server/groups", "TestGroupMatchesModel"),
	replace("group-writes-unconditionally", groupFile, ", IfRevision: p.revision}", "}").
		withTest("server/groups", "TestGroupMatchesModel"),
	replace("lease-moves-group-cursor", commitFile, "leased.NextCursor = offer.Page.Cursor",
		"leased.Cursor, leased.NextCursor = offer.Page.Cursor, offer.Page.Cursor").
		withTest("server/groups", "TestGroupMatchesModel"),
	replace("group-ignores-scope", groupFile, "Filter)); failure != nil", "Filter)); false").
		withTest("server/security", "TestStreamAndGroupsStayWithinScope"),
}
