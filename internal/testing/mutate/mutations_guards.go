package main

// guardMutations remove the rules that apply only after a pause, a rollback of the map, or a second failure.
var guardMutations = []mutation{
	replace("poll_gap_ignored", "control/controller/swap.go", "c.pollGapCount++", "").
		withTest("testing/sim", "TestSurvivorDoesNotUpdateMapThatLacksFlushedEpoch"),
	disable("unadopted_eviction_keeps_lease", leaseFile, "l.downVersion > l.current.Version").
		withTest("core/lease", "TestOnlyMapThatShowsProcessUpRenewsLease"),
	replace("divergent_map_keeps_lease", leaseFile, " || l.IsDivergent()", "").
		withTest("testing/sim", "TestDivergentMapFencesOwnerUntilMapIsRestored"),
	replace("witness_stores_no_overdue_entries", hostFile, "h.answerWriter.Tick(h.listOverdueShards())",
		"h.answerWriter.Tick(nil)").withTest("core/replica", "TestRunningWitnessStoresOverdueEntriesOfFailedOwner"),
	disable("rejection_precedes_durable_start", heldRepliesFile, "w.failure != nil && o.isTakeover").
		withTest("testing/sim", "TestScenarioRejectedWriteDoesNotReturnAfterLoss"),
}
