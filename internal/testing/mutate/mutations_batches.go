package main

const batchesFile = "core/replica/batches.go"

var batchMutations = []mutation{
	replace("batched_read_before_confirmation", batchesFile,
		"call.arrivalRound = o.requestConfirmation()", "call.arrivalRound = max(o.confirmedRound, 1)").
		withTest("core/replica", "TestBatchedReadWaitsForConfirmationAfterItsArrival"),
	replace("batch_reused_before_its_replies", requestsFile, "call.batch.referenceCount++", "reply.batch = nil").
		withTest("testing/sim", "TestSeeds"),
	replace("batched_read_shares_memtable_order", "storage/reads/detached.go",
		"a.orders = part.Detach(a.orders)", "").
		withTest("storage", "TestDetachedReadKeepsItsInstant"),
	replace("batched_read_shares_older_view", "storage/reads/detached.go",
		"earlier.Revision == part.Revision && ", "").
		withTest("storage", "TestDetachedReadsShareTheRowOrderUntilAWrite"),
	replace("batched_condition_outlasts_checkpoint", "storage/evaluation/evaluate.go",
		"lookup.coveredIndex == e.store.GetState().CoveredIndex",
		"(lookup.lacksRequest || lookup.coveredIndex == e.store.GetState().CoveredIndex)").
		withTest("storage", "TestDetachedConditionSeesWritesDuringItsLookup"),
	replace("batched_condition_hides_request", "storage/evaluation/detached.go",
		"lacksRequest: true", "lacksRequest: false").
		withTest("storage", "TestDetachedLookupHidesNoInheritedRequest"),
}
