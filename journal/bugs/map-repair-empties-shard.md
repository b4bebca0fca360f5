# The repair of a rolled-back map emptied shards

Part of case `rolled-back-map-empties-shard`, found by an independent model tester of the operator's tools.

**Symptom.** The map was rolled back over two restarts of one node, and 2 of 8 shards never started. After the runbook's backup and restore,
12 of 40 records from before the missing epochs gave 404.

**Cause.** The log ended in a stream that the map names, but led through one that it omits. The backup did not read that one, and skipped the shard.

**Fix.** For a shard with missing epochs, a backup also reads the streams of the other registered processes. If a gap remains within those epochs, it keeps the log before
the gap, and a restore reports a loss. All 40 records are now restored. The original cluster's start has [its own fix](rolled-back-map-empties-shard.md).

**Cost.** None unless the map lacks an epoch.

**Test.** `TestBackupKeepsLogThatLeadsThroughStreamMissingFromMap`.
