package main

const (
	mapCheckFile = "control/controller/mapcheck.go"
	numberedFile = "control/clustermap/store_numbered.go"
	mapPollFile  = "control/clustermap/store_poll.go"
	lastMapFile  = "control/clustermap/store_lastmap.go"
	mapPackage   = "control/clustermap"
)

var mapMutations = []mutation{
	replace("old_map_number_is_deleted", numberedFile, "_, err := client.Swap(ctx, listed.Key, tombstone, listed.ETag)",
		"err := client.Delete(ctx, []string{listed.Key})").
		withTest("testing/sim", "TestNoVersionIsAdoptedWithTwoContentsAfterLateCommit"),
	replace("late_map_commit_is_trusted", "control/controller/swap.go",
		"c.executor.Now()-startedAt >= clustermap.LateReplyDelay", "startedAt < 0").
		withTest("testing/sim", "TestNoVersionIsAdoptedWithTwoContentsAfterLateCommit"),
	replace("late_map_read_is_trusted", "control/clustermap/store_late.go",
		"executor.Now()-startedAt >= LateReplyDelay", "startedAt < 0").
		withTest("testing/sim", "TestPollThatSpansPauseAdoptsNoRecreatedNumber"),
	replace("bad_segment_hides_bound", "core/logstream/mapcheck.go",
		"Summary{ID: s.ID, Floors: bound.floors}", "Summary{}").
		withTest("core/logstream", "TestSummaryKeepsFloorsOfBoundBesideDamagedSegment"),
	replace("poll_trusts_root", mapPollFile, "case isPresent && next == nil && root.Version == known.Version:",
		"case root.Version == known.Version:").
		withTest(mapPackage, "TestReadsFindNewestVersionAndStaleCommitsLose"),
	replace("poll_trusts_absent_number", mapPollFile, "root.Version == known.Version || hasKnown", "true || hasKnown").
		withTest(mapPackage, "TestRolledBackBucketIsAFaultEvenAfterACommit"),
	replace("root_hides_rollback", numberedFile, "err = CheckLineage(known, newest.Map)", "err = nil").
		withTest(mapPackage, "TestRolledBackBucketIsAFaultEvenAfterACommit"),
	replace("cold_start_ignores_streams", mapCheckFile, "!isColdStart(current, supporters)", "true").
		withTest("testing/sim", "TestColdStartRefusesMapThatLacksFlushedEpoch"),
	replace("survivor_ignores_streams", mapCheckFile, "c.hasGapAfter(check.pollGapCount)", "false").
		withTest("testing/sim", "TestSurvivorDoesNotUpdateMapThatLacksFlushedEpoch"),
	disable("majority_ignores_streams", mapCheckFile, "duration >= election.Timeout").
		withTest("testing/sim", "TestMajorityDoesNotUpdateMapThatLacksFlushedEpoch"),
	replace("lease_resumes_without_seal_check", leaseFile, " || l.expiries.needsSealCheck", "").
		withTest("testing/sim", "TestDeclaredOwnerServesNoStaleReadAfterRollbackOfMap"),
	disable("paused_majority_begins_no_timeline", "control/controller/epochs.go", "u.followsLongGap").
		withTest("testing/sim", "TestStartOnCopyBesidePausedMajorityIsAnotherHistory"),
	disable("stream_check_covers_later_pause", mapCheckFile, "c.hasGapAfter(running.pollGapCount)").
		withTest("testing/sim", "TestSurvivorRepeatsStreamCheckThatSpansPause"),
	replace("cold_start_ignores_omitted_process", "core/logstream/mapcheck.go",
		"CheckNonMembers(ctx, client, m, nonMembers)", "CheckNonMembers(ctx, client, m, nonMembers[:0])").
		withTest("testing/sim", "TestColdStartRefusesMapThatOmitsUnreadableOrDamagedStream"),
	replace("node_accepts_older_map", lastMapFile, "case found.Version < l.Version:", "case false:").
		withTest("testing/sim", "TestNodeRefusesMapOlderThanItsRecord"),
	replace("node_accepts_other_timeline", lastMapFile, "l.Timeline != 0 &&", "false &&").
		withTest(mapPackage, "TestLastMapAcceptsOnlyItsContinuationOrARestore"),
	replace("node_accepts_former_cluster", lastMapFile,
		"slices.Contains(l.FormerClusterIDs, found.ClusterID)", "false").
		withTest(mapPackage, "TestLastMapRefusesRestoredClusterThatNodeHasLeft"),
	replace("node_accepts_rewritten_version", lastMapFile, "return l.Check(ancestor.Map)", "_ = ancestor").
		withTest(mapPackage, "TestLastMapRefusesVersionWithOtherContent"),
	replace("backup_of_old_map_reports_no_loss", "cli/backup/loss.go", "c.next.mapErr != nil || ", "").
		withTest("testing/e2e", "TestBackupAndRestoreRepairMapThatLacksFlushedEpochs"),
}
