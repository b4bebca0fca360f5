# A restore deleted objects that it had not written

An independent model tester of the operator's tools found `restore-deletes-nested-cluster`. After an interrupted restore, a second one was accepted under its
prefix. The first was then repeated with a newer generation. It deleted the nested cluster and an unrelated file, and exited with 0.

**Cause.** A takeover deleted the whole listing of its prefix, and the check for nesting did not know the marker.

**Fix.** A [takeover](superseded-restore-deletes.md) deletes only keys that parse as its own shards' tables or as slots of a stream. A destination inside an unfinished
restore is refused, which costs one GET for each parent prefix.

**Test.** `TestTakeoverDeletesOnlyWhatARestoreWrites`.
