# A rollback reported success after its writes were lost

Case `rollback-succeeds-after-loss`, found by an independent model tester of the clients.

**Symptom.** All nodes were killed and restarted during a rollback of 60,000 records. It exited with 0, and 8,000 were not restored.

**Cause.** It continued after its cursor, and never looked for a loss report.

**Fix.** Both clients end an account that took several steps with the check of a past export, which tells a loss from a clean cold start.
The command ends with that check on every shard that it wrote to, which is `Rollback.CheckLosses`. A loss gives `outcome_unknown`.

The same tester suspected that a `since` in the future is accepted if no shard answers the check of the time. A scripted node confirmed it.
The Go client, and so HTTP, now checks it against the time of the first reply.

**Cost.** One more request for each shard written. A loss that took none of the rollback's writes fails it too.

**Tests.** `TestRollbackFailsAfterLossButNotAfterColdStart`, `TestFutureSinceIsRefusedWithoutHistoryRange`, and `changes.test.ts`.
