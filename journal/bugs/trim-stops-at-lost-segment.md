# A trim spreads one lost segment to all shards of its stream

A lead from reading the code. An independent model tester showed it on real processes, as the cases `lost-segment-spreads-after-trim` and `bound-stops-at-missing-segment`.

**Symptom.** A segment in the middle of a stream is lost, which damages only the shards with entries in it. After the next trim, every reader of that stream got `data_corrupt`, and so did the controller's later trims.
Other shards then failed after a restart, and their deleted accounts stayed in the later segments until the repair.

**Cause.** The trim raised the bound to the first segment that was still needed, which was the lost one. An absent first slot looks like a lost or older bound, which hides the floors of any shard.

**Fix.** A trim that would end at an absent slot keeps the last segment before it. With cluster version 4, the expiry of the lost segment passes both.

**Cost.** That one segment stays as long as the lost one holds the bound.

**Tests.** `TestTrimKeepsLostSegmentFromDamagingOtherShards`, for the writer's trim and the controller's. `TestRepeatedTrimsPassLostSegment` trims before, during and after the expiry, also of an intact stream.
