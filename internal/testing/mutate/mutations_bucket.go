package main

const (
	collectFile = "core/logstream/collect.go"
	streamFile  = "core/logstream/stream.go"
	writerFile  = "core/logstream/writer.go"
)

var streamMutations = []mutation{
	replace("flush_counts_past_gap", writerFile, "segment.isStored = true",
		"segment.isStored = true\nsegment.onFlushed()\nsegment.onFlushed = func() {}").
		withTest("core/logstream", "TestOnlyGapFreePrefixIsFlushed"),
	replace("writer_ignores_seal", writerFile, "err = ErrSealed", "err = nil").
		withTest("core/logstream", "TestFillerRacesWithWriterAndSeal"),
	replace("filler_without_checkpoint",
		"core/logstream/gap.go", "err = s.checkCheckpointed(ctx, gapExtents, m, expiry)", "").
		withTest("core/logstream", "TestGapWithoutCheckpointStaysFreeForWriter"),
	replace("seal_after_highest", streamFile, "case sequence == found.end:",
		"case sequence >= found.end:\nfound.end = sequence").
		withTest("core/logstream", "TestSealTakesFirstGapAndFencesWriter"),
	replace("seal_without_bound_recheck", streamFile, "return s.checkUncollected(ctx, found.end)", "").
		withTest("core/logstream", "TestReadReturnsEveryFlushedEntryUnderRaces"),
	replace("void_seal_accepted", streamFile, "if err == nil && len(object.Data) > sealBytes {", "if err == nil {").
		withTest("core/logstream", "TestVoidSealInPlaceOfCollectedSegmentIsNoDamage"),
	disable("seal_deleted", collectFile, "IsSeal(int(object.SizeBytes))").andReplace(
		collectFile, "sequence > l.end", "sequence >= l.end").
		withTest("core/logstream", "TestSweepDeletesOnlyLateSegments"),
	replace("delete_without_bound", "core/logstream/bound.go", "next.isEqual(&current)", "true").
		withTest("core/logstream", "TestDamagedBoundIsResetDespiteLateSegmentBelowIt"),
	replace("delete_uncheckpointed_own_segment",
		"core/logstream/maintenance.go", "bound.sequence = min(bound.sequence, fragments[index].sequence)", "").
		withTest("core/logstream", "TestSweepDeletesOnlyLateSegments"),
	replace("delete_uncheckpointed_dead_segment", collectFile,
		"bound.sequence = min(bound.sequence, extent.First)", "").
		withTest("core/logstream", "TestSegmentWithDamagedFragmentDoesNotExpire"),
	replace("expire_without_relocated_log", "core/logstream/expiry.go", "len(fragments) == 0", "len(fragments) >= 0").
		withTest("core/logstream", "TestRelocatedLogTakesMemoryOfCollectedFragments"),
	replace("delete_uncheckpointed_relocated_log", collectFile, "b.covers(kept)", "kept.firstIndex > 0").
		withTest("core/logstream", "TestTrimDeletesRelocatedLogsOfConcurrentTrim"),
	replace("lost_reply_is_conflict", "bucket/client.go", "case getErr == nil && bytes", "case false && bytes").
		withTest("bucket", "TestSwapResolvesUnknownOutcomes"),
	replace("failed_put_is_success",
		"bucket/client.go", "!errors.Is(err, ErrPreconditionFailed) {\n\t\t\treturn false, err",
		"!errors.Is(err, ErrPreconditionFailed) {\nreturn true, nil").
		withTest("bucket", "TestSwapResolvesUnknownOutcomes"),
}

var storageMutations = []mutation{
	replace("checkpoint_uncommitted", ownerFile, "index := min(o.commitIndex", "if o.isIndexed() && o.flushedIndex "+
		">= o.log.Base().Index "+
		"{\no.store.SetDurable(o.log.GetPosition(o.flushedIndex))\n}\nindex := min(o.commitIndex").
		withTest("core/replica", "TestFlushedEntryIsCheckpointedOnlyOnceItCommits"),
	replace("checkpoint_unflushed", ownerFile, "index := min(o.commitIndex", "if o.isIndexed() && o.commitIndex "+
		">= o.log.Base().Index {\no.store.SetDurable(o.log.GetPosition(o.commitIndex))\n}\nindex := min(o.commitIndex").
		withTest("testing/sim", "TestScenarioStaleFlushLandsOnCollectedSlot"),
	replace("packed_blocks_at_version_4", "storage/job.go", "version >= clusterversion.V5", "true").
		withTest("storage", "TestPackedBlocksNeedClusterVersion5"),
	replace("stored_filter_hides_deletion", "storage/reader/probe.go", "p.info.MaxDeletionIndex == 0", "true").
		withTest("storage/reader", "TestSkippedRunsIncludeNoDeletionOfTheAccount"),
	replace("commit_keeps_heads", "storage/commit.go", "\tnext.DropHeads()\n", "").
		withTest("storage", "TestWrongHeadsOfEarlierReleaseAreIgnoredAndRemoved"),
	replace("loop_caches_partly_decoded_block", "storage/reader/loop.go", "new(scratchPart[T]), 0",
		"new(scratchPart[T]), p.neededBytes").withTest("storage", "TestPartlyDecodedBlockIsNotCached"),
	replace("task_caches_partly_decoded_block", "storage/reader/part.go", "p.neededBytes = 0", "").
		withTest("storage", "TestPartlyDecodedBlockIsNotCached"),
	disable("manifest_epoch_ignored", "storage/load.go", "loaded.Epoch > s.epoch").
		withTest("storage", "TestEveryManifestRetainsAndErasesHistory"),
	replace("delete_live_table", "storage/manifest/manifest.go", "return m.SelectUnnamed(ids)", "return ids").
		withTest("storage", "TestFormerOwnerKeepsTablesOfRolledBackManifest"),
	replace("delete_table_of_later_epoch", "storage/integrity/constraint.go", " && id.Epoch <= maxEpoch", "").
		withTest("storage", "TestMatchesModel"),
	replace("delete_uncommitted_table", "storage/collect.go", "known[uncommitted.id] = true", "_ = uncommitted").
		withTest("storage", "TestTableListsMatchModel"),
	replace("delete_orphan_before_fencing",
		"storage/collect.go", "len(audit.Unreferenced) == 0 || s.commits.hasClaimed", "true").
		withTest("storage", "TestHistoryMatchesModelBetweenPages"),
	disable("later_marker_ignored", "storage/integrity/constraint.go", "a.HasLaterMarker() && index >= 0").
		withTest("storage", "TestRollbackWithDeleteInFlightLosesNoTable"),
	replace("absent_marker_trusted", "storage/integrity/constraint.go", "len(a.Markers) > 0 && ", "").
		withTest("storage", "TestRollbackWithLossOfMarkersLosesNoTable"),
	replace("delete_without_confirming_manifest", "storage/markers.go", "== g.etag", `!= ""`).
		withTest("storage", "TestOwnerDeletesNoTableAfterRollback"),
	replace("first_marker_not_stored", "storage/shard.go", "s.maybeStoreFirstMarker(now)", "").
		withTest("storage", "TestLostTableBesideOrphanOfMergeIsNoRollback"),
	replace("floor_not_stored",
		"core/logstream/maintenance.go", "bound.floors.raise(record.ShardID(shard), w.histories[shard].floor)", "").
		withTest("core/logstream", "TestSummaryKeepsFloorsOfBoundBesideDamagedSegment"),
	disable("foreign_manifest_accepted",
		"storage/integrity/constraint.go", `m.ClusterID != "" && m.ClusterID != clusterID`).
		withTest("testing/sim", "TestScenarioDamagedObjectIsReportedUntilRestored"),
	replace("commit_before_audit", "storage/commit.go", " || s.collection.needsAudit", "").
		withTest("storage", "TestManifestFromBeforeMergeIsCorrupt"),
	replace("erasure_skips_unfinished_merge",
		"storage/compaction/erasure.go", "current.ListCurrentTables()", "slices.Collect(current.Tables())").
		withTest("storage", "TestErasureInterruptsMerge"),
	replace("erasure_runs_beside_merge_of_its_input", "storage/compact.go",
		"run[0].ID) || s.erasures.running.HasInput(run)", "run[0].ID)").
		withTest("storage", "TestErasureKeepsMergeOfRecreatedAccount"),
	replace("erasure_rewinds_later_merge", "storage/manifest/merge.go", "merge.End <= laterRunCount || ", "").
		withTest("storage", "TestErasureKeepsMergeOfRecreatedAccount"),
	replace("copied_block_has_values_of_next_block", "storage/table/blockcopy.go",
		" || origin.BlockOffset != c.blockOffset", "").
		withTest("storage/table", "TestRewriteCopiesOnlyUnchangedBlocks"),
	replace("copied_block_spans_foreign_value", "storage/table/blockcopy.go",
		"c.firstRow = 0\n\t\treturn", "return").withTest("storage/table", "TestRewriteCopiesOnlyUnchangedBlocks"),
	replace("erasure_skips_history", "storage/erasure/rewrite.go", "next.History.ReplaceTables(retained)", "").
		withTest("storage", "TestErasureOfLongHistoryKeepsItsDelay"),
	replace("erasure_ignores_successor", "storage/cache/catalog.go", "shard.erasedIndex >= erasedIndex", "true").
		andReplace("storage/cache/catalog.go", "indexes[shard.id] = shard.erasedIndex", "").
		withTest("testing/sim", "TestScenarioErasurePurgesSuccessor"),
	replace("erasure_keeps_unclaimed_files", "storage/cache/catalog.go",
		"!slices.Contains(uncommitted, t.id)", "false").
		withTest("testing/sim", "TestScenarioReportedErasureCoversCacheOfFormerOwner"),
	replace("erasure_ignores_late_table", "storage/erased.go", "return known[id]", "return true").
		withTest("testing/sim", "TestScenarioErasureIsNotReportedOverLatePut"),
	replace("delete_table_of_unknown_swap", "storage/commit.go", "if !j.mayBeCommitted {", "if true {").
		withTest("testing/sim", "TestScenarioTableOfAppliedThenReplacedManifestIsKept"),
}
