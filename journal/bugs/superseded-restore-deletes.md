# A paused restore deleted a finished cluster's manifests

An independent model tester of the backup tools found `superseded-restore-deletes`. A restore was paused while it took over from an unfinished one. A
third run completed. The paused one then deleted the keys that it had listed, which now held the finished cluster's manifests.

**Cause.** A DELETE has no condition, and the marker fenced nothing: a run can be paused between any check and its next request. From reading, a
run that was paused before its PUT of the map could also publish a cluster whose manifests a later run had replaced.

**Fix.** A second check would only narrow the race, so each request of a superseded run is now harmless by itself:

| Request | Why it is harmless |
|---|---|
| PUT of the map | A takeover first stores a copy of its marker at that key, so the condition fails |
| PUT of a manifest | Manifests are replaced conditionally and never deleted. A takeover stores an empty one for a shard that has none |
| DELETE of a stream | It belongs to a fenced founder, whose ID is never used again. The fence is checked after the listing |
| DELETE of a table | Only the run that has written the map sends it |

**What went wrong.** The first version checked only the marker after a listing. The marker outlives the map's PUT, so a paused run could have deleted a running
node's stream. The test then found that a late PUT could replace a table with another history's. A takeover now refuses such a table.

**Cost.** During a takeover, nodes and `verify` call the map damaged instead of missing. Late PUTs can leave unreferenced tables, which the cluster collects, and
segments, which the superseded run or [the cluster](stopped-restore-blocks-erasure.md) deletes.

**Tests.** `TestPausedRestoreCannotDamageALaterOne` pauses a restore before each of its requests, in seven orders of two backups.
`TestSupersededRestoreLeavesTheDestinationToTheLaterOne`.
