package main

const (
	tableListFile       = "storage/manifest/tablelist.go"
	tableListCommitFile = "storage/tablelist.go"
)

var tableListMutations = []mutation{
	disable("table_list_outlives_its_table", tableListFile, "m.List != nil && !m.List.isPartOf(m)").
		withTest("storage", "TestTableListsMatchModel"),
	disable("table_list_is_never_deleted", "storage/manifest/manifest.go", "previous.List != nil").
		withTest("storage", "TestErasureRemovesNameFromTableList"),
	replace("table_list_counts_as_garbage", tableListFile, "isFound || id == l.ID", "isFound").
		withTest("storage", "TestFencedOwnerDeletesItsTableListOnlyIfNoManifestNamesIt"),
	replace("table_list_of_unknown_swap_is_deleted", "storage/commit.go",
		"range s.appendListUpload(jobs) {\n\t\t\t\tj.may", "range jobs {\n\t\t\t\tj.may").
		andReplace("storage/commit.go", "range s.appendListUpload(jobs) {\n\t\tids", "range jobs {\n\t\tids").
		withTest("storage", "TestFencedOwnerDeletesItsTableListOnlyIfNoManifestNamesIt"),
	replace("table_list_put_never_expires", tableListCommitFile, "ctx = client.WithRenewingExpiry(",
		"_ = client.WithRenewingExpiry(").withTest("testing/sim", "TestScenarioTableListPutExpiresAndMayFail"),
	replace("table_list_at_version_4", tableListCommitFile, "< clusterversion.V5", "< clusterversion.V4").
		withTest("storage", "TestVersion4StoresNoTableListUntilItIsRaised"),
	replace("table_list_has_no_mirror", tableListCommitFile, "FirstMirroredListNumber", "FirstListNumber").
		withTest("storage", "TestNextOwnerWhoseLoadsHaveFailedSurvivesLossOfTableList"),
	replace("table_list_is_not_verified", tableListFile, "computeListChecksum(object.Data)}) != reference",
		"0}).ID.Shard != id.Shard").withTest("storage/manifest", "TestLoadFollowsReplacedListAndNamesDamagedOne"),
	replace("table_list_is_not_repaired", "storage/shard.go", "s.maybeCheckTableList(now)", "").
		withTest("storage", "TestOwnerReplacesDamagedTableList"),
	replace("table_list_is_not_checked_for_move", tableListCommitFile, " || !state.isCheckedForFollowers", "").
		withTest("storage", "TestPlannedMoveWaitsUntilLostTableListIsReplaced"),
	disable("table_list_repair_is_not_awaited", "storage/following.go", "isTableListDamage(err)").
		withTest("storage", "TestNextOwnerIsNotWarmWhileTableListIsLost"),
}
