# Shards never started on a map that lacked two restarts

Case `rolled-back-map-empties-shard`, found by an independent model tester of the operator's tools. [The repair](map-repair-empties-shard.md) had the same fault.

**Symptom.** The map was rolled back over two restarts of one node, or a plain copy spanned them. 2 of 8 shards answered 503 without bound.

**Cause.** A process that the old map omits owned the shard, and then a replica of the old map did. The recovery took its end from that replica's stream, and
never read the stream with the entries before it.

**Fix.** A log end in an unsuperseded epoch without a configuration proves that the map is old. If such a log has a gap, the recovery reads all streams in the bucket.
If a gap in a missing epoch remains and no segment is damaged, it ends the log before that gap. Either start has a loss report. The new owner flushes the whole
log again, because a later recovery sees no missing epoch. A manifest of a missing epoch still gives `data_corrupt`.

**Rejected.** Finding the streams through the registrations: a copy in key order takes those before the streams, and so can lack them.

**Cost.** None unless the map lacks an epoch. Then a listing and a read of all streams, and a second copy of the affected logs.

**Test.** `TestShardStartsOnLogThatLeadsThroughStreamMissingFromMap`.

**Closed.** A cold start [refuses such a map](../decisions/map-commit-point.md), so recoveries no longer read omitted streams. Only a backup does.
