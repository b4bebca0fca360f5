package main

const (
	sourceLogFile  = "core/following/log.go"
	sourceCopyFile = "core/following/copy.go"
	standbyFile    = "core/replica/following.go"
	positionFile   = "storage/source.go"
)

// The numbers are those of the argument in journal/decisions/standby-follows-source.md.
var standbyMutations = []mutation{
	replace("standby_1_checkpoint_keeps_position", positionFile, "next.Source = last.GetSource()",
		"if next.Source.Phase != record.SourceFollowing {\nnext.Source = last.GetSource()\n}").
		withTest("storage", "TestEachCheckpointStoresSourcePositionAndHorizon"),
	replace("standby_1_successor_forgets_position", "storage/takeoverindex.go", "s.maybeNoteSource(last)", "").
		withTest("storage", "TestOpenedTakeoverIndexKnowsItsSourcePosition"),
	replace("standby_2_write_precedes_position", sourceLogFile, "r.moveTo(index + 1)\n\t\t\t\tr.addWrite(",
		"r.moveTo(index)\nr.addWrite(").
		withTest("testing/sim", "TestStandbyFollowsSource"),
	replace("standby_3_sends_unflushed_entries", "storage/changelog/changes.go",
		"return max(q.FinalIndex, state.Durable.Index)",
		"if q.IsForStandby {\nreturn state.Applied.Index\n}\nreturn max(q.FinalIndex, state.Durable.Index)").
		withTest("testing/sim", "TestStandbyFollowsSource"),
	disable("standby_3_ignores_lost_entries", sourceLogFile, "last.Index < reliedIndex").
		withTest("testing/sim", "TestStandbyAheadOfSourceIsRefused"),
	replace("standby_3_ignores_discarded_history", sourceLogFile, "return errDiscarded", "").
		withTest("testing/sim", "TestStandbyOfDiscardedHistoryIsRefused"),
	replace("standby_4_omits_hidden_write", sourceLogFile, "case deletions[string(write.Account)] == deletionIndex:",
		"case true:").
		withTest("testing/sim", "TestStandbyHasPrefixOfAccountDeletedDuringCopy"),
	replace("standby_4_earlier_owner_answers", sourceLogFile, "return errEarlierOwner", "return nil").
		withTest("testing/sim", "TestStandbyAheadOfSourceIsRefused"),
	replace("standby_4_incomplete_shard_is_read", standbyFile, "case !o.store.IsSourceComplete():", "case false:").
		withTest("testing/sim", "TestStandbyFollowsSource"),
	replace("standby_5_complete_before_replay", sourceCopyFile, "max(c.position.ReliedIndex, endIndex)", "0").
		withTest("testing/sim", "TestStandbyFollowsSource"),
	replace("standby_5_complete_before_erased_deletion", sourceLogFile, ", page.MaxErasureIndex)", ", 0)").
		withTest("testing/sim", "TestStandbyHasPrefixOfAccountDeletedDuringCopy"),
	replace("standby_5_omits_empty_account", sourceCopyFile, " || mustCreate", "").
		withTest("testing/sim", "TestStandbyCopiesAccountWithoutRecords"),
	replace("standby_6_omits_rejections", sourceLogFile, "r.addEntry(kind, rejection.Encode())", "").
		withTest("testing/sim", "TestStandbyFollowsSource"),
	replace("standby_6_tables_keep_horizon", sourceLogFile, "max(position.HorizonMs, page.RequestHorizonMs)",
		"position.HorizonMs").
		withTest("testing/sim", "TestStandbyFollowsSource"),
	replace("standby_6_copy_keeps_horizon", sourceLogFile, "checkpoint.MaxRequestTimeMs+1", "0").
		withTest("testing/sim", "TestStandbyFollowsSource"),
	replace("standby_6_retry_ignores_horizon", "storage/evaluation/requests.go", "key.TimeMs() < e.sourceHorizonMs",
		"false").
		withTest("testing/sim", "TestStandbyAppliesNoRetryOfWriteFromTables"),
	replace("standby_6_checkpoint_keeps_horizon", positionFile, "max(next.HorizonMs, next.Source.HorizonMs)",
		"next.HorizonMs").
		withTest("storage", "TestEachCheckpointStoresSourcePositionAndHorizon"),
	replace("standby_7_stall_hides_expiry", "core/changefeed/standby.go", "failure == nil {", "true {").
		withTest("testing/sim", "TestStandbyBeyondRetentionIsRefused"),
	replace("standby_8_accepts_write", requestsFile, "if h.current.IsStandby() {", "if false {").
		withTest("testing/sim", "TestStandbyFollowsSource"),
	replace("standby_8_reads_without_flag", standbyFile, "case call.ID&wire.StaleCallFlag == 0:",
		"case false && call.ID&wire.StaleCallFlag == 0:").
		withTest("testing/sim", "TestStandbyFollowsSource"),
	replace("standby_8_expires_records", hostFile, "IsExpiryPaused = current.IsStandby()", "IsExpiryPaused = false").
		withTest("testing/sim", "TestStandbyFollowsSource"),
}
