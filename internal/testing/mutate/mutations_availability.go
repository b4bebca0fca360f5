package main

// availabilityMutations give no wrong answer, so a test that retries or waits passes them unless it
// also accounts for each refusal and delay. CI runs them, by the prefix of their names.
var availabilityMutations = []mutation{
	replace("availability_every_second_write_refused", requestsFile, "h.handleWrite(call, &write, nil)", `
		if attemptCount++; attemptCount%2 == 1 {
			h.responder.fail(call, record.Errorf(record.CodeBufferFull, "the buffer is full"))
			return
		}
		h.handleWrite(call, &write, nil)`).
		andReplace(requestsFile, "\n// HandleRequest ", "\nvar attemptCount int\n\n// HandleRequest ").
		withTest("server/httpapi", "TestRealCluster").
		withTest("testing/e2e", "TestRecordCommands"),
	replace("availability_erasure_late", "storage/erasure.go",
		"e.executor.Now() + erasure.GetPhase(e.config.ErasureDelay)", "e.executor.Now() + e.config.ErasureDelay*3/2").
		withTest("testing/sim", "TestErasureKeepsItsDeadlineUnderLoad"),
	replace("availability_erasure_postponed", "storage/erasure/schedule.go", "s.readyIndex >= s.dueIndex", "true").
		withTest("testing/sim", "TestErasureKeepsItsDeadlineUnderLoad"),
}
