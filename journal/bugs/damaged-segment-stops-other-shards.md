# A damaged segment stopped shards that had no entry in it

An independent model tester found `damaged-segment-stops-other-shards`. After all nodes were killed, a lost middle segment or a flipped bit in the
last header gave `data_corrupt` to every shard of that stream.

**Cause.** Opening a stream failed as a whole at a lost slot, and only the last header said where the shards' logs end.

**Fix.** A lost slot that a seal or a later header proves is now part of the layout. The seal goes after the true end, so putting the object back
still repairs its shards. The directories say which those are.

A damaged last header is rebuilt from the previous one and the segment's fragments, whose checksums identify their shards. The fragments alone would
not do: a wrong header size or a truncation could hide one, and so lose flushed entries silently. They must therefore equal the directory at the
header's end. `verify` still reports the object. No format changed, and intact streams take no more requests.

**What still stops all shards of a stream,** because nothing shows which are safe: a missing first segment, which looks like a lost bound with the
floors of any shard; a last segment that is lost before a seal; and a damaged last header whose version, size, directory or fragments are affected.
So do an object of a seal's size and a gap of over 100 slots, which were not attempted.

**Tests.** `TestLostSegmentSparesOtherShards`, `TestDamagedLastHeaderIsRebuiltOrReported` and `TestRebuiltHeaderOmitsNoFragment`.
