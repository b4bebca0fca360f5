# A plain copy of a live bucket never started

Found by an independent model tester of the [cold start's map check](map-rolled-back-to-copy.md).

**Symptom.** A copy in key order takes `map` first and `streams/` last. After any new epoch in between, no shard of the copy started, and `declare-dead` timed out.

**Cause.** The check stopped all map updates until a newer map was put back, which a copy does not have. The bucket cannot tell such a copy from a rollback.

**Fix.** The check refuses nothing. A shard that has flushed in a missing epoch gets a loss report in the update that activates it, at the position that its owner has recovered.

**Cost.** After a true rollback the flushed writes of the missing epochs are lost, with a report, where the refusal let an operator with a versioned bucket save them. `verify` before the start still names the map. Reports have the new field `RecoveredEnd`. Before cluster version 4 it is not sent, so the loss report covers the shard's whole log.

**Tests.** `TestLossOfFlushedWriteInUncopiedEpochIsReported`, `TestRolledBackShardGetsOneLossReport` and `TestRolledBackFirstPlacementGetsLossReport`.

**Closed.** A cold start [refuses such a copy](../decisions/map-commit-point.md) again, but now at once and with the way out in its error: a backup and a restore.
