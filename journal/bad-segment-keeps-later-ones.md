# A damaged or missing segment keeps later ones

**Open.** Recorded by the project in its [review of erasure](erasure-invariants.md).

**Symptom.** A segment of a process that is down is damaged or missing, and a shard without a checkpoint needs it. A later segment, with only
checkpointed entries of another shard, is still stored a day later. The bytes of accounts deleted since stay with it, until the repair.

**Cause.** A stream is deleted only as a prefix, and a segment expires only once its needed fragments are relocated. A fragment that cannot be read stops that.

**Why it stays.** Putting the segment back must still repair its shard, so the bound would have to name holes, which changes its format.
That was designed and not built.

**Test.** `TestBadSegmentKeepsNoLaterOneOfCheckpointedShard` in `internal/core/logstream`, expected to fail. An intact stream is its control.
