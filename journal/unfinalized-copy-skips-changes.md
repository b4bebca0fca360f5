# On a copy from before finalization, a cursor skips writes

Recorded by the project with the [epochs of a cold start](cold-start-epochs.md). **Fixed where this release makes both cold starts.**

**Symptom.** A stopped cluster of version 2 is copied, takes a write, and is then started on the copy. A cursor from the discarded history
skipped the first new write, with no error. On a copy of version 3 it got `cursor_expired`.

**Cause.** The copy reuses log indexes. A cursor is recognized by a generation that lies in `Map.EpochSkips`, and a map of version 2 had no such field, since the previous release must read it.

**Fix.** Such a map and its deltas have the skips in a skippable zstd frame, which the earlier releases ignore. Their controllers drop it with the next update. That is needed, because they may issue a skipped epoch.

**Cost.** Eight bytes of the map for each cold start. If releases are mixed after such a cold start, only this one's owners give a cursor the generation. A call that compares two cursors
across a move, such as an import or a rollback, may then fail and need a repeat. That was not seen.

**Rejected.** A separate object would have to be read by every node before it serves a poll, and would outlive an earlier release's controller. A loss report for each shard would make every consumer rebuild after a clean restart.

**Open.** With cluster version 2, an earlier release puts no generation into a cursor, and records no skip. Its cursor from the discarded history then equals a valid one of the copy's, from a shard that an earlier release has served since.
After such a start, rebuild each consumer from an export.

**Tests.** `TestCursorBeyondUnfinalizedCopyExpires` in the simulator, `TestEarlierReleaseSeesNoSkipsInVersion2`, and `TestLongRollingUpgradeIsReversibleAfterColdStart` with the second version's binary.
`TestCursorOfEarlierReleaseBeyondCopyExpires` is expected to fail.
