# A map that is rolled back to its newest copy goes unnoticed

Recorded by the project when it designed the [map's copies](absent-objects.md). **Fixed for a confirmed finalization, and otherwise open.**

**Symptom.** All nodes die after an update of the map, and before its copy is stored. The bucket or an operator then puts the previous map back.
The cluster serves without that update, and names no damage. A finalization is undone. If the update gave a shard to a process that was no replica before, that epoch's
writes are lost, and without a loss report if a former replica had stopped cleanly. The copy normally follows within one PUT, which is before those writes' flush.

**Cause.** The newest copy under `maps/` is a starting node's only evidence of the map's version. It cannot precede the swap, which may lose.

**Fix.** `finalize-upgrade` succeeds only once a copy has the new cluster version. It costs that command one PUT.

**Failed attempts.** Using a map only once its copy is stored would close the rest, and was built twice. Both versions broke fault tests with faults that the promises cover, unlike this one.

| Waits for the copy | Three replicas restart with PUTs of 2 s; 10.2 s without the wait | Simulator's scenarios |
|---|---|---|
| The controller, after every update | 12.3 to 14.6 s in three runs | `TestManyClientsRecoverFromPausedNode` failed, with a p99 of 104 ms against 6 ms |
| Every reader of the map, but only after an update that activates an epoch or finalizes | 14.2 to 22.1 s, and over P5's 15 s in four of eight runs | `TestScenarioRestartedReplicasAreWritableInTimeWithSlowPuts` failed |

**Not built.** The controller could store its proposal beside the swap, and a starting node could complete a swap whose proposal it finds. That needs no further PUT in sequence, but a second way to update the map.

**Tests.** `TestConfirmedFinalizationIsInCopyOfMap` in the simulator. `TestWriteOutlivesRollbackOfItsUncopiedEpoch` and, for an unconfirmed finalization, `TestMapRolledBackToNewestCopyIsNoticed` are expected to fail.
