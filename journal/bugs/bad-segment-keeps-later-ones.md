# A damaged or missing segment keeps later ones

Case `bad-segment-keeps-later-ones`. Recorded by the project in its [review of erasure](../decisions/erasure-invariants.md).

**Symptom.** A segment of a process that is down is damaged or missing, and a shard without a checkpoint needs it. A later segment, with only
checkpointed entries of another shard, is still stored a day later. The bytes of accounts deleted since stay with it, until the repair.

**Cause.** A stream is deleted only as a prefix, and a segment expires only once its needed fragments are relocated. A fragment that cannot be read stops that.

**Fix.** From cluster version 4, the readable fragments are relocated, and the bound gets a reference to the bad segment in place of a relocated log. Trims spare that slot and readers follow the reference, so putting
the segment back still repairs its shard. A related cause was confirmed by a test: a rebuilt header had no flush time, and never expired. It now expires with the segments before it.

**Cost.** The bad segment itself stays until its shard's checkpoint, because it may be the only copy. Meanwhile no erasure of a shard that the stream has held is confirmed, and each trim reads that segment.
Only the bound has the reference, so it is lost if the bound is lost too.

**Tests.** `TestBadSegmentKeepsNoLaterOneOfCheckpointedShard`, `TestWriterConfirmsNoErasureWhileItRetainsASegment` and `TestSegmentWithRebuiltHeaderExpires`.
