package main

// promiseMutations break promises outside the replication protocol.
var promiseMutations = []mutation{
	replace("promise_memory_budget_inflated", "server/node/node.go", "n.budget, err = divideMemory(&config)", `
		n.budget, err = divideMemory(&config)
		if inflated := config; err == nil {
			inflated.MemoryLimitBytes, inflated.BufferLimitBytes = 16*n.budget.totalBytes, n.budget.limits.BufferBytes
			n.budget, err = divideMemory(&inflated)
		}`).
		withTest("testing/e2e", "TestRunningNodeBudgetsWithinItsMemoryLimit").
		withTest("testing/e2e", "TestLongSmallestNodesStayWithinMemoryLimit"),
	disable("promise_restore_never_superseded", "cli/backup/marker.go",
		"errors.Is(err, bucket.ErrNotFound) || err == nil && object.ETag != r.markerETag").
		withTest("cli/backup", "TestRestoreWritesNoMapAfterItsMarkerIsReplaced"),
	disable("promise_no_more_at_interval_end", changesFile, "page.EndIndex < limitIndex").
		withTest("storage", "TestChangesHaveMoreUntilLastInterval").
		withTest("testing/checker", "TestLongErasureDeadline"),
	replace("promise_old_client_treated_as_new", "server/node/accept.go",
		"min(hello.MinorVersion, wire.MinorVersion)", "wire.MinorVersion").
		withTest("testing/e2e", "TestNodeAgreesToOlderMinorVersionOfClient"),
	replace("promise_lists_refused_while_node_down", requestsFile, "if !query.Kind.NamesShard() {", `
		for _, member := range h.current.Members {
			if query.Kind == record.QueryRecords && member.State != 0 {
				err = record.Errorf(record.CodeUnavailable, "a node is down")
			}
		}
		if !query.Kind.NamesShard() {`).
		withTest("testing/e2e", "TestReadsSucceedWhileNodeIsDown"),
	replace("promise_reads_of_one_shard_refused", requestsFile, "if err != nil {\n\t\th.responder.fail(call, "+
		"record.ConvertError(err))\n\t} else if o := h.findOwner(&call, query.Shard,", `
		if query.Kind == record.QueryAccount && query.Shard == 5 {
			err = record.Errorf(record.CodeUnavailable, "the shard is unreadable")
		}
		if err != nil {
			h.responder.fail(call, record.ConvertError(err))
		} else if o := h.findOwner(&call, query.Shard,`).
		withTest("testing/checker", "TestLongErasureDeadline"),
	replace("promise_stalled_nodes_counted_for_shards", "../client/gather.go",
		"source.stalledShardCount++", "source.stalledShardCount = 1").
		withTest("testing/e2e", "TestStalledShardCountEqualsWaitingShards"),
	replace("promise_own_stall_discounted", "testing/checker/stalls.go", "Add(busyTime)", "Add(0)").
		withTest("testing/checker", "TestStallThatClusterCausesIsNotDiscounted"),
	replace("promise_erasure_overlooks_late_segment", "core/erasure/inventory.go",
		"slices.Concat(inventory.Absent, inventory.NonMembers, inventory.UpWithAnswers)", "inventory.UpWithAnswers").
		andReplace("core/logstream/erasure.go", "return removed[index].sweep(ctx, m)", "return nil").
		withTest("testing/sim", "TestScenarioErasureIsNotReportedOverLatePut"),
	replace("promise_erasure_misses_deadline", "storage/erasure.go",
		"e.executor.Now() + erasure.GetPhase(e.config.ErasureDelay)", "e.executor.Now() + 2*e.config.ErasureDelay").
		withTest("testing/checker", "TestLongErasureDeadline"),
	replace("promise_reports_leave_controller_in_outage", "core/succession.go",
		"!c.stalls.mayReplaceStalled", "c.peers.IsBucketStalled").
		andReplace("core/stall.go", "c.monitor.bucket.GetOutageDuration()", "0").
		withTest("testing/sim", "TestScenarioOnlyCrashedNodeIsSilentInBucketOutage"),
}
