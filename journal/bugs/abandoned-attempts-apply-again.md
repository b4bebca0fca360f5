# Abandoned attempts applied after later calls

**Found by** an independent model tester of the clients, who paused one node.

**Symptom.** Every call succeeded. When the node resumed, a TypeScript backfill stored old values and deleted accounts again, a group's deletion removed the group that was created afterwards,
and an `undrain` ended a later drain. A backfill whose reply was lost gave `cursor_expired` although it was applied.

**Cause.** These calls were repeated on another node without a request ID, and the retry loop looked only at its last error.

Reading the code confirmed three more. `undrain` succeeded at once on a node whose map lacked the drain. A commit whose reply was lost gave `condition_failed` once the next had followed.
A delayed poll could create a deleted group. Rollback steps could not apply again, since their plans have request IDs, but they shared the wrong errors.

**Fix.** All attempts share a request ID. [The decision](../decisions/repeated-calls.md) lists the calls, the options and the costs.

**Tests.** `TestDelayedAttemptsOf...` in `internal/testing/e2e`, `TestScenarioAbandonedAttemptUndoesNoLaterDrainRequest`, `TestScenarioUndrainIsNotConfirmedFromOutdatedMap`,
`client/attempts_test.go`, and `attempts.test.ts`.
