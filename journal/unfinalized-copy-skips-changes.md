# On a copy from before finalization, a cursor skips writes

**Open.** Recorded by the project with the [epochs of a cold start](cold-start-epochs.md).

**Symptom.** A stopped cluster of version 2 is copied, takes a write, and is then started on the copy. A cursor from the discarded history
skips the first new write, with no error. On a copy of version 3 it gets `cursor_expired`.

**Cause.** The copy reuses log indexes. A cursor is recognized by a generation that lies in `Map.EpochSkips`, and a map of version 2 has no such field.

**Why it stays.** Until finalization the map must stay readable by the previous release. A separate object could hold the skips, but a cold start by that release
would not write it. That was not attempted. After a start on such a copy, rebuild each consumer from an export.

**Test.** `TestCursorBeyondUnfinalizedCopyExpires` in the simulator, expected to fail.
