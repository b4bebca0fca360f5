# A damaged stream bound stopped all erasures

A lead from a model's reading of the code, reproduced in the simulator.

**Symptom.** One stream's bound was damaged or foreign. Its segments were never deleted again, with all deleted accounts in them, and `--wait-erased` never ended. Status named the object. A restart did not help.

**Cause.** A trim merges its bound into the stored one, and so failed when it could not decode that. Only an absent or older bound was written again.

**Fix.** A running writer replaces it with the bound that it last stored, one trim interval after it has reported the damage. The bound of a dead process is reset once a newly read map shows that no shard refers to it,
since no recovery needs its floors then. Its segments are still deleted only as checkpoints cover them.

The reset first chose the stream's first segment. A later lead from reading, reproduced in a unit test, showed that a late PUT could have stored that one. With over 100 trimmed slots after it,
every trim then failed on a lost segment. The bound now restarts after the last gap among the slots that are proven to be written.

**Cost.** None without damage. The damaged object is overwritten, and status stops naming it.

**Limit.** While the process is only silent, or a shard needs its stream, the bound stays, and erasures wait. A guessed bound could hide the loss of flushed entries.

**Tests.** `TestScenarioDamagedBoundStopsNoErasure`, `TestScenarioDamagedBoundKeepsNoLateSegment`, `TestDamagedBoundIsResetDespiteLateSegmentBelowIt`.
