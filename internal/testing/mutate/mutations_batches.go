package main

const queriesFile, viewsFile = "core/replica/queries.go", "core/replica/views.go"

var batchMutations = []mutation{
	replace("batched_read_before_confirmation", viewsFile, "r.index, o.awaitedRound", "r.index, o.awaitedRound-1").
		andReplace(viewsFile, "o.waiters.Push(reply)\n", "o.waiters.Push(reply)\no.releaseWaiters()\n").
		withTest("core/replica", "TestBatchedReadWaitsForConfirmationAfterItsArrival"),
	replace("batched_read_before_commit", viewsFile, "reply.round = r.index,", "reply.round = 0,").
		withTest("core/replica", "TestBatchedReadWaitsForTheCommitOfItsView"),
	replace("batched_read_shares_older_page", "core/replica/lookupbatch.go", " && earlier.index == r.index", "").
		withTest("core/replica", "TestEqualReadsOfABatchShareNoPageAcrossAWrite"),
	replace("batched_read_shares_memtable_order", "storage/reads/detached.go",
		"r.active.Detach(r.inlineOrder[:0])", "").
		withTest("storage", "TestDetachedReadKeepsItsInstant"),
	replace("checkpoint_changes_frozen_list_of_read", "storage/shard.go", "slices.Clone(s.frozen[count:])",
		"slices.Delete(s.frozen, 0, count)").
		withTest("storage", "TestDetachedReadKeepsMemtablesThatACheckpointRetires"),
	disable("batched_read_of_ended_owner_waits", viewsFile, "o.isEnded || !o.store.IsOpen()").
		withTest("core/replica", "TestReadWhoseShardMovesWithinItsIterationGivesNoResult"),
	replace("batch_ignores_reply_memory", "core/replica/lookupbatch.go", "freeBytes.Add(-pageBytes) < 0",
		"freeBytes.Add(-pageBytes) < -1<<40").
		withTest("core/replica", "TestUnreportedRepliesStayWithinTheirMemory"),
	replace("batched_list_ignores_tombstone_count", "storage/memtable/account.go", "count += a.tombstoneCount; ", "").
		withTest("storage", "TestDetachedReadsOfManyRowsEqualThoseOfTheLoop"),
	replace("merged_rows_outlast_checkpoint", "storage/reader/merged.go",
		"m.version == getManifestVersion(tables) && ", "").
		withTest("storage/reader", "TestRepeatedListsEqualThoseOfTables"),
	replace("merged_rows_outlast_account", "storage/reader/merged.go", " && !v.hidesTables()", "").
		withTest("storage/reader", "TestRepeatedListsEqualThoseOfTables"),
	replace("merged_rows_deny_lower_key", "storage/reader/merged.go", " || !found.covers(key.Name)", "").
		withTest("storage/reader", "TestRepeatedListsEqualThoseOfTables"),
	replace("merged_rows_pass_newer_row", "storage/reader/mergedrows.go", "if other != nil {", "if false {").
		withTest("storage/reader", "TestRepeatedListsEqualThoseOfTables"),
	replace("merged_rows_ignore_expiry", "storage/reader/mergedrows.go", " || m.hasExpiry", "").
		withTest("storage/reader", "TestMergedRowsRespectExpiry"),
	replace("batched_condition_outlasts_checkpoint", "storage/evaluation/evaluate.go",
		"lookup.coveredIndex != e.store", "!lookup.lacksRequest && lookup.coveredIndex != e.store").
		withTest("storage", "TestDetachedConditionSeesWritesDuringItsLookup"),
	replace("batched_condition_skips_later_memtables", "storage/evaluation/evaluate.go",
		"searchedIndex = lookup.searchedIndex", "searchedIndex = e.store.GetState().Applied.Index").
		withTest("storage", "TestDetachedConditionSeesEveryMemtable"),
	replace("batched_condition_skips_frozen_memtables", "storage/evaluation/detached.go",
		"slices.Backward(l.frozen)", "slices.Backward(l.frozen[:0])").
		withTest("storage", "TestDetachedConditionSeesEveryMemtable"),
	replace("batched_condition_hides_request", "storage/evaluation/detached.go",
		"lacksRequest: true", "lacksRequest: false").
		withTest("storage", "TestDetachedLookupHidesNoInheritedRequest"),
}
