# The tests of each promise

Besides random faults, these scripts and scenarios aim at one [promise](../../docs/guarantees.md) each.

| | Scripts in `internal/testing/sim`, without their prefix `TestScenario` | The checker's scenarios |
|---|---|---|
| P1 | `AnyTwoParticipantsFallSilent`, `SurvivorWaitsForSecondWitness`, `DeadPairWaitsForSilentWitnesses`, `EmptyAndLaggingReplicasCannotTakeOver`, `LastHolderFlushesAlone`, `DamagedObjectIsReportedUntilRestored`, `FloorOutlivesAllObjectsOfShard` | `last-holder`, `correlated-loss`, `lagging-survivor` |
| P2 | `OwnerIsPausedDuringRead`, `ReadWaitsForInheritedEntriesToCommit`, `ReadSpansEpochsOfOneOwner`, `ReplacedPairCannotCommitOnWitnesses`, `RevisionsRiseAcrossRestoresFromBucket`, `FalselyDeclaredPairServesStaleRead` | `pair-return`, `stale-pair`, `random` |
| P3 | `BacklogStaysBoundedAndDrains`, `OwnerWithoutFollowersRefusesWrites`, `AppendArrivesAfterFollowersAreFenced` | `backlog`, `isolated-owner` |
| P4 | `StaleFlushLandsOnCollectedSlot`, `SealLandsOnCollectedSlot`, `StaleCheckpointMeetsNewerManifest`, `EveryConditionalPutLosesItsReply` | `recovery-storm`, `false-death` |
| P5 | `PausedOwnerIsReplacedInTime`, `SlowOwnerIsReplacedInTime`, `IsolatedReplicasAnswerThroughBucket`, `UnstartedEpochDoesNotBlockRecovery` | `pair-death`, `five-deaths`, `isolated-minority`, `successive-deaths`, `slow-links` |
