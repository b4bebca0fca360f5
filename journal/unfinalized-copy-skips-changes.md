# On a copy from before finalization, a cursor skips writes

Recorded by the project with the [epochs of a cold start](cold-start-epochs.md). **Fixed, except for some cursors of earlier releases.**

**Symptom.** A stopped cluster of version 2 is copied, takes a write, and is then started on the copy. A cursor from the discarded history
skipped the first new write, with no error. On a copy of version 3 it got `cursor_expired`.

**Cause.** The copy reuses log indexes. A cursor is recognized by a generation that lies in `Map.EpochSkips`, and a map of version 2 had no such field, since the previous release must read it.

**Fix.** Such a map and its deltas have the skips in a skippable zstd frame, which the earlier releases ignore. Their controllers drop it with the next update. That is needed, because they may issue a skipped epoch.

**Cost.** Eight bytes of the map for each cold start. If releases are mixed after such a cold start, only this one's owners give a cursor the generation. A call that compares two cursors
across a move, such as an import or a rollback, may then fail and need a repeat. That was not seen.

**Rejected.** A separate object would have to be read by every node before it serves a poll, and would outlive an earlier release's controller. A loss report for each shard would make every consumer rebuild after a clean restart.

**Cursors without a generation.** With cluster version 2, an earlier release puts no generation into a cursor, and records no skip. But an owner of this release gives the generation with each of its own entries.
So it refuses a cursor that is beyond its inherited log and lacks the generation. One such shard expires the whole cursor. The clients' check for losses builds such a position on purpose, and now sends its epoch with it.

**Open.** Two cases remain. After either, rebuild each consumer from an export.

- An earlier release serves the copy too. Its cursor from the discarded history then equals a valid one but for its time of issue, and the bucket has no record of the start. Only clocks could tell them apart.
- Every shard concerned has a second owner before the first poll. That one cannot tell whether its predecessor was of an earlier release, whose valid cursors look the same. A fix would have to store, for each shard, the first index
  after the start and the release of every owner since, in a form that earlier releases ignore. That was not built.

**Tests.** `TestCursorBeyondUnfinalizedCopyExpires`, `TestCursorOfEarlierReleaseBeyondCopyExpires` and `TestCursorOfEarlierReleaseWithinCopyContinues` in the simulator, `TestEarlierReleaseSeesNoSkipsInVersion2`, and `TestLongRollingUpgradeIsReversibleAfterColdStart` with the second version's binary.
`TestCursorOfEarlierReleaseBeyondCopyExpiresAfterFailover` is expected to fail.
