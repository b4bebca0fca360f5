# A stream that the map omits kept erased bytes

Case `omitted-stream-keeps-erased-bytes`, found by an independent model tester of the recovery's fixes. `bfcf4f5` has it too.

**Symptom.** A node restarted while a live bucket was copied, or before the map was rolled back. After a start on that bucket, `delete-account --wait-erased` succeeded while a segment still had the values.

**Cause.** Erasure queries and the controller's collection found streams through the map, which omits that process. For the same reason a query missed the late segment of a process that had left the map
over 20 minutes ago, or before the owner's start.

**Fix.** Both list `streams/`. An owner confirms no erasure while the stream of a process outside its map has any entry of the shard, since positions of two histories cannot be compared.

The controller trims such a stream like that of a silent member, but drops a shard's entries and stored answers only once a loss report covers their epoch, and the shard has a later checkpoint or durable epoch.
[Recoveries read them](rolled-back-map-empties-shard.md) until then. The entries of other shards move to relocated logs. A cold start now also checks the streams without a registration, so a plain copy gets those reports.

| Rejected | Why |
|---|---|
| Add the process to the map as a dead member | Its stream would be deleted even without a loss report, and sealed although the process may run on the lost map |
| Record a missing loss report later | Its last position is unknown by then, and a change consumer goes back to that position |

**Cost.** Each check that would confirm an erasure lists all streams, as do a cold start and a backup: one request for 1,000 objects, and at least 16 with over four nodes. Concurrent checks [share a listing](erasure-queries-livelock.md).

**Open.** Where a [loss report is missing](map-rolled-back-to-copy.md)
or the stream is damaged, the bytes stay and the shard's erasures are not confirmed. Status names the stream until an operator deletes it.

**Tests.** `TestErasureCoversStreamThatRolledBackMapOmits`, `TestOmittedStreamWithoutLossReportStaysAndBlocksErasure`, `TestScenarioErasureCheckFindsLateSegmentOfLongRemovedProcess`,
`TestOmittedStreamKeepsOnlyShardsWithoutLossReport`, `TestOmittedAnswersStayUntilLossReport`. The second expects the open part to fail. The simulator's seeds no longer exempt the segments of removed processes.

**Closed.** A cold start now [refuses such a map](../decisions/map-commit-point.md), even if the stream is damaged, and the collection of omitted streams is gone. A restore copies no such stream.
