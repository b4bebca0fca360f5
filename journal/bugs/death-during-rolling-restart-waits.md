# death-during-rolling-restart-waits

**Found by** an independent model tester of the operator's tools.

**Symptom.** One of three nodes was stopping cleanly when another died. The first exited with 0 and was started again. Two nodes then ran
and only one process was silent, but shards waited for it without bound.

**Cause.** A clean seal counted only if the other process of the pair was dead too. That had a reason: a follower flushes nothing that its owner
has flushed, so its stream alone does not show where its log ended.

**Fix.** A recovery that would wait reads the seals of its dead replicas. After it has seen a clean one, it reads the end of the owner's stream,
without sealing it. The stopped replica acknowledges nothing more, and each entry that it held is in one of those two streams or in a
checkpoint. They therefore count as its answer. See rule 15 in `go doc ./internal/core/quorum`.

Keeping the stopping node alive until the recoveries end was dropped on paper. It would not cover a stop that runs into its timeout, or two stops.

**Cost.** A few requests for each dead replica, only where a shard would otherwise wait.

**Test.** `TestScenarioCleanStopsAnswerForSilentReplica` in `internal/testing/sim`.
