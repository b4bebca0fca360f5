package main

const (
	updateFile   = "control/controller/update.go"
	electionFile = "control/election/election.go"
)

var controllerMutations = []mutation{
	replace("suspicion_is_death", "control/membership/tracker.go", `clustermap.Down, "most of its peers suspect it"`,
		`clustermap.Dead, "most of its peers suspect it"`).
		withTest("control/membership", "TestTimeInIsolationDoesNotCountTowardDeath"),
	replace("operator_request_never_expires", "core/operator/requests.go", "q.config.Now() > r.expiresAt", "false").
		withTest("testing/sim", "TestScenarioExpiredRequestsAreNeitherConfirmedNorApplied"),
	replace("declaration_survives_return", "core/operator/declaration.go", "return hasReturned", "return false").
		withTest("testing/sim", "TestScenarioReplyToDeclarationIsFinal"),
	replace("controller_never_stalls", "control/controller/controller.go",
		"c.unstoredSwaps.HasLasted(c.executor.Now(), StallTimeout)", "false").
		withTest("testing/sim", "TestScenarioControllerThatCannotStoreMapIsReplaced").
		withTest("testing/sim", "TestSeeds"),
	replace("half_of_nodes_never_acts", electionFile,
		"return votes.Lead == 0 || ", "return votes.Lead < 0 && ").
		withTest("testing/sim", "TestSeeds"),
	replace("joiner_takes_map_unchallenged", electionFile,
		"return e.needsCounter && view.IsControllerSilent", "return true").
		withTest("testing/sim", "TestSeeds"),
	replace("addresses_never_probed", "core/core.go", "c.peers.ProbeAddresses(c.isProbed)", "").
		withTest("testing/sim", "TestScenarioUndialableNodeIsDownUntilItCanBeDialed"),
	replace("clean_stop_without_owner_stream", "core/recovery/stopped.go", "(config.Owner(),", "(process,").
		withTest("testing/sim", "TestScenarioCleanStopsAnswerForSilentReplica"),
	replace("takeover_index_keeps_replaced_entries",
		"core/replica/takeoverindex.go", "!b.log.Contains(b.end)", "b.end.Index > b.log.End().Index").
		withTest("core/replica", "TestTakeoverDiscardsIndexOfReplacedEntries"),
	replace("takeover_index_indexes_after_takeover", "storage/takeoverindex.go", "b.isOpen = true", "").
		withTest("core/replica", "TestTakeoverOvertakesIndexingTask"),
	replace("takeover_index_forgets_deletions", "storage/takeoverindex.go", "s.maybeNoteDeletion(new(entry.Write()))",
		"").
		withTest("storage", "TestOpenedTakeoverIndexKnowsItsDeletedAccounts"),
	replace("takeover_index_forgets_omitted_requests", "storage/evaluation/requests.go",
		"max(e.requests.EvictedBeforeMs(), e.omittedBeforeMs)", "e.requests.EvictedBeforeMs()").
		withTest("storage", "TestOpenedTakeoverIndexRecognizesEveryRetry"),
	replace("successor_never_indexes", "core/warming.go", "c.succession.succeeded", "nil").
		withTest("testing/sim", "TestScenarioSuccessorTakesOverWithIndexedLog"),
	replace("start_ignores_proposal", "control/clustermap/store_proposals_v4.go",
		"object.Key > GetNumberedKey(stored)", "false").
		withTest("testing/sim", "TestRollbackOfUncopiedEpochKeepsFlushedWriteAndReportsLoss"),
	replace("inherited_stream_read_is_final", "core/recovery/assembly.go", "a.isInherited || ", "").
		withTest("core/replica", "TestEntryFlushedAfterInheritedStreamReadIsNotCorruption"),
	replace("lost_source_of_durable_entry_restarts", "core/recovery/assembly.go",
		"isDurable := r.assembly.chain.Missing().Index <= r.durable.Index", "isDurable := false").
		withTest("core/replica", "TestRecoveryKeepsAnswerOfLostSourceIfEntriesAreDurable"),
	replace("node_id_proves_death", "core/succession.go", " && member.Endpoint == identity.Endpoint", "").
		withTest("testing/sim", "TestScenarioUnrestrictedDeclarationSparesLaterProcess"),
	replace("drop_configuration_early", updateFile,
		"min(report.CheckpointEpoch, shard.DurableEpoch)", "shard.DurableEpoch").
		withTest("control/controller", "TestShardReportChangesOnlyTheNextMap"),
	replace("activate_after_later_epoch", "control/nodereport/report.go",
		"config.Epoch == epoch && config.Owner() == r.Sender", "config.Epoch >= epoch").
		withTest("control/controller", "TestOnlyCurrentOwnerReportsOnShard"),
	replace("inactive_configuration_kept", updateFile, "return !earlier.IsActive", "return false"),
	replace("epoch_number_reused", updateFile, "shard.Current().Epoch + 1", "previous.Epoch + 1").
		withTest("control/controller", "TestInactiveEpochIsDroppedButItsNumberIsNotReused"),
	replace("new_format_before_finalization", "control/clustermap/encoding.go",
		"uint8(max(m.ClusterVersion, clusterversion.Oldest))", "uint8(clusterversion.Newest)").
		withTest("control/clustermap", "TestChainOfDeltasGivesStoredMap"),
	replace("degraded_owner_hands_off_to_one_feed", "control/placement/substitutes.go",
		"p.chooseWitnesses(s, replicas), owner) > p.witnessCount/2", "emptySet, owner) > 0").
		withTest("control/placement", "TestDegradedOwnerHandsOffOnlyIfWritesStayOnTwoFeeds"),
}
