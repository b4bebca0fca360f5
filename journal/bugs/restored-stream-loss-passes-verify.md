# The loss of a restore's stream passes verify

Case `restored-stream-loss-passes-verify`, found by an independent model tester of the operator's tools.

**Symptom.** Before a restored cluster's first start, the bucket lost the last two objects of its log stream, or all. `verify` passed, and the stream's records gave 404, under loss reports.

**Cause.** Only the last segment of that stream has extents, so any other, as the last, made it look empty. And the map proved a flush only for an epoch above 1.

**Fix.** A last segment with fragments and no extents, which no node writes, gives `data_corrupt`. `Map.HasFlushed` is true for a restore's founder, and `verify` requires its stream.

A clean seal is not required. Its loss alone loses no entry, and should not stop the cluster.

**Cost.** The shards refuse requests until the backup is restored again. No format changes.

**Tests.** `TestPlannedStreamWithoutItsLastSegmentIsCorrupt` and `TestVerifyNamesTheMissingStreamOfARestore`.
