# A stream that the map omits keeps erased bytes

Case `omitted-stream-keeps-erased-bytes`, found by an independent model tester of the recovery's fixes. `bfcf4f5` has it too. **It is open.**

**Symptom.** A node restarted while a live bucket was copied, or before the map was rolled back. After a start on that bucket, `delete-account --wait-erased` succeeded while a segment still had the values.

**Cause.** The segment's process is no member of the map. Erasure queries and the controller's collection cover only members, and the sweep deletes only what is below a stream's bound.

**Not tried.** A controller that finds [missing epochs](map-rolled-back-to-copy.md) could list `streams/`, and add the unknown processes to the map as dead members. Their streams must stay until
the new epochs are durable, because [recoveries read them](rolled-back-map-empties-shard.md).

**Test.** `TestErasureCoversStreamThatRolledBackMapOmits` is expected to fail.
