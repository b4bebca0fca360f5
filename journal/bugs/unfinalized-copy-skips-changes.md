# On a copy from before finalization, a cursor skips writes

Recorded by the project with the [epochs of a cold start](../decisions/cold-start-epochs.md). **Fixed, unless an earlier release also runs on the copy.**

**Symptom.** A stopped cluster of version 2 is copied, takes a write, and is then started on the copy. A cursor from the discarded history
skipped the first new write, with no error. On a copy of version 3 it got `cursor_expired`.

**Cause.** The copy reuses log indexes. A cursor is recognized by a generation that lies in `Map.EpochSkips`, and a map of version 2 had no such field, since the previous release must read it.

**Fix.** Such a map and its deltas have the skips in a skippable zstd frame, which the earlier releases ignore. Their controllers drop it with the next update. That is needed, because they may issue a skipped epoch.

**Cost.** Eight bytes of the map for each cold start. If releases are mixed after such a cold start, only this one's owners give a cursor the generation. A call that compares two cursors
across a move, such as an import or a rollback, may then fail and need a repeat. That was not seen.

**Rejected.** A separate object would have to be read by every node before it serves a poll, and would outlive an earlier release's controller. A loss report for each shard would make every consumer rebuild after a clean restart.

**Cursors without a generation.** With cluster version 2, an earlier release puts no generation into a cursor, and records no skip. But an owner of this release gives the generation with each of its own entries.
So it refuses a cursor that is beyond its inherited log and lacks the generation. One such shard expires the whole cursor. The clients' check for losses builds such a position on purpose, and now sends its epoch with it.

**After a change of owner.** The next owner could not tell whether its predecessor was of an earlier release, whose valid cursors look the same. With the second version's binary before the copy, such a cursor skipped 20 of 40 writes.
A skip that is recorded with cluster version 2 now has `RequiresGeneration`, which outlives finalization. The controller clears it with any epoch whose owner is of an earlier release.
While it is set, an owner refuses a cursor that lacks the generation and has passed a write of a later epoch. The retained history shows that, so no index is stored for each shard.

This costs four bytes for each such skip. A cursor from before the start may need one or two intervals of each shard's history, once for each owner. Intervals whose tables precede the start are not read.
Without the flag, the same check expired valid cursors after a return to the earlier release.

**Open.** An earlier release runs on the copy too. If it served the copy, its cursor from the discarded history equals a valid one but for its time of issue, and its controller records no start.
Only clocks could tell them apart, so no change to this release can. If it only owned a shard, a second owner no longer detects the cursor. After either, rebuild each consumer from an export.

**Tests.** `TestCursorBeyondUnfinalizedCopyExpires`, `TestCursorOfEarlierReleaseBeyondCopyExpires`, `TestCursorOfEarlierReleaseBeyondCopyExpiresAfterFailover`, `TestCursorOfEarlierReleaseWithinCopyContinues` and
`TestCursorFromOwnerOfEarlierReleaseContinuesAfterColdStart` in the simulator, `TestHasReachedEpochMatchesLog`, and `TestLongRollingUpgradeIsReversibleAfterColdStart` with the second version's binary.
`TestCursorBeyondCopyExpiresAfterEarlierReleaseServedIt` is expected to fail.

`TestCursorOfEarlierReleaseWithinCopyContinues` took its cursor from nodes that announced this release, and removed the generation. No valid cursor is like that, so those nodes now announce the earlier release.

The check of earlier owners' entries hid the mutation of the first check, which `TestCursorWithoutGenerationExpiresBeyondInheritedLog` now catches.

It ended with the [cluster versions below 4](../decisions/rolling-upgrade.md#dropping-versions-2-and-3), which no node runs any more.

**Closed with [timelines](../decisions/timelines.md).** No earlier release shares a cluster with this one, and a cursor of version 2 expires when the version is raised. See `TestCursorOfVersion2ExpiresWhenTheVersionIsRaised`.
