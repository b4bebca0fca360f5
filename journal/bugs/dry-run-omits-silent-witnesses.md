# Status and the dry run omitted the witnesses that a shard waited for

Case `dry-run-omits-silent-witnesses`, found by an independent model tester of the operator's tools.

**Symptom.** The owner and a follower crashed, and two witnesses with an unflushed write were paused. `declare-dead --dry-run` said of a witness that no write was at risk.
An operator who then restarted the witnesses lost the write.

**Cause.** Status named witnesses only once no replica was down, and the dry run considered only replicas beyond those.

**Fix.** Status names the silent witnesses whenever their return would let the shard recover. The dry run counts every silent participant of a waiting shard.

The first version missed the list that a new owner reports, which an independent model tester of the fix found (case `status-omits-silent-witnesses`).

**Cost.** The dry run can list a shard that would have recovered without that witness.

**Tests.** `TestWaitingShardNamesItsSilentWitnesses` and `TestScenarioRecoveryNamesSilentWitnesses`.
