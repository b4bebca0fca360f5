# A map that is rolled back to its newest copy goes unnoticed

Recorded by the project when it designed the [map's copies](../decisions/absent-objects.md). **Fixed, unless the bucket also loses the later objects under `maps/`, or a swap races with the rollback.**

**Symptom.** All nodes die after an update of the map, and before its copy is stored. The bucket or an operator then puts the previous map back.
The cluster serves without that update, and names no damage. A finalization is undone. If the update gave a shard to a process that was no replica before, that epoch's
writes are lost, and without a loss report if a former replica had stopped cleanly. The copy normally follows within one PUT, which is before those writes' flush.

**Cause.** The newest copy under `maps/` is a starting node's only evidence of the map's version. It cannot precede the swap, which may lose.

**Fix.** No process adopts a map until a second object has it. Beside each swap, the controller creates the *proposal* `maps/CLUSTER/VERSION.next`, and waits for both. A process that reads a newer map
from the bucket first compares it with the proposal. If two updates compete and the loser has the proposal, the winner's copy is stored before its use, and overrides it. A starting node applies a proposal
that is newer than the map. It need not know whether that swap was rolled back or never arrived, because a failed swap could always arrive late.

A survivor that has missed the update could replace the rolled-back map first. A node that loses the controller polls the map, so it misses an update only through a pause or a failed read. After either, its next
update first lists `maps/`, and applies a newer proposal as a start does.

**Cost.** An update takes twice the PUTs, and the slower of the two. A node that gets a new map from the bucket needs one more GET. After competing updates or a failed swap, a copy's PUT precedes the map's use.
A process's first update after a pause of 1 s or a failed read waits for a LIST. It, or a start, can apply an update that its author had given up.

**Earlier fixes,** which cover a bucket that loses the proposals too. `finalize-upgrade` succeeds only once a copy has the new cluster version. It costs that command one PUT.

A flushed write is its own evidence: its stream has an epoch that the old map has not activated. The registrations and [a listing](omitted-stream-keeps-erased-bytes.md) name those streams, even of processes that the map omits. A controller without a running
participant of any active epoch reads their last headers and bounds, beside the recoveries, and activates nothing until it has. A shard with a missing epoch then gets a loss report in the update that activates it.
`verify` names the map by the same rule. `backup` exits with 1, but adds its generation, since a restore is the only repair of a shard whose manifest has such an epoch.

**Their cost.** One LIST, and for each registered process a LIST and up to three GETs, at a cold start and in a backup. Six nodes at 50 to 500 ms a request were writable 6.6 to 8.2 s after a cold start, against 7.0 to 8.0 s,
in four alternating runs each.

**Failed attempts.** Using a map only once its copy is stored was built twice. Both versions broke fault tests with faults that the promises cover, unlike this one.

| Waits for the copy | Three replicas restart with PUTs of 2 s; 10.2 s without the wait | Simulator's scenarios |
|---|---|---|
| The controller, after every update | 12.3 to 14.6 s in three runs | `TestManyClientsRecoverFromPausedNode` failed, with a p99 of 104 ms against 6 ms |
| Every reader of the map, but only after an update that activates an epoch or finalizes | 14.2 to 22.1 s, and over P5's 15 s in four of eight runs | `TestScenarioRestartedReplicasAreWritableInTimeWithSlowPuts` failed |

The check of the streams first preceded the cold start's first swap, and ended the process. That took 8.2 to 9.3 s against 6.1 to 7.8 s, and broke the 15 s limit in 5 of 20,000 seeds. Every candidate for controller ran it.

Commit e5dd478b then refused to start any shard on a mismatch, which kept the flushed writes for an operator who had the right version of the map. A plain copy of a live bucket has the same mismatch and no such
version, and is far more common: see [live-copy-never-starts](live-copy-never-starts.md).

The first version of the proposals stored a copy of any newer map that a node read. In seed 10307585 that was another cluster's, which then passed the check of a start.

**Not built.**

| Idea | Why not |
|---|---|
| Flush an epoch only after its copy | Two PUTs of 2 s in sequence leave no room within 5 s, and it protects no more than the check does |
| Look for a proposal before every swap | It lengthens each step of every failover, and cannot stop a swap that is in flight |
| Rebuild the lost configurations from the streams | Segments name neither their cluster nor their writer's role, so a wrong guess could serve foreign entries |

**Open.** If the bucket loses the update's proposal and copy too, its flushed writes are lost with a report. Before the first flush that equals a rollback of the whole bucket, so the report
can be missing. A survivor still replaces the rolled-back map if its swap was sent before the rollback and arrives after it, or if the update and the rollback both fall between
two of its polls. The survivor skips the check of the streams too. That check misses an unreadable stream, and its result is only in the
controller's memory, so a successor that takes over after the first activation reports nothing for the remaining shards. The new epoch is above the missing ones only by the [clock](../decisions/cold-start-epochs.md), and a map from
before the first placement uses epoch 1 again.

**Tests.** In the simulator, `TestRollbackOfUncopiedEpochKeepsFlushedWriteAndReportsLoss`, `TestFinalizationOutlivesRollbackToNewestCopy`, `TestSurvivorThatMissedUpdateDoesNotReplaceRolledBackMap` and `TestNoProcessAdoptsMapWithoutProposalOrCopy`; for the earlier fixes
`TestLossOfFlushedWriteInUncopiedEpochIsReported` and `TestConfirmedFinalizationIsInCopyOfMap`. Also `TestMapIsCopiedBeforeAdoptionIfAnotherUpdateHasItsProposal`, `TestForeignMapGetsNoCopy` and
`TestBackupWarnsOfAMapThatLacksAFlushedEpoch`. `TestWriteOutlivesRollbackOfMapAndAllItsCopies` and `TestLateSwapDoesNotReplaceRolledBackMap` are expected to fail.

**Closed.** With cluster version 5, [the numbered object commits](../decisions/map-commit-point.md), so a rollback of `map` undoes nothing. A cold start on a map that lacks a flushed epoch exits, and so does a node whose own record is newer. That file has what no protocol can notice.
