# Peers that were marked down let a group escape its fence

Case `down-peers-escape-isolation-timeout`, found by an independent model tester of the [fence for false declarations](paused-replicas-declared-dead.md).

**Symptom.** A group had marked the other nodes down, and then lost the bucket. After an operator had declared it dead, it went on serving stale reads.

**Cause.** The first fence counted only the missing peers that were up in the process's own map.

**Fix.** A map is confirmed only by the bucket, or by a majority of all nodes that are not dead. A group that is such a majority still escapes, as that journal explains.

**A wrong step.** A process that is down now never has a confirmation. With a failed poll of the map as its last one, it called itself stalled for good, and was never readmitted.
Seed 1 showed that before the fix was committed. The failure is now forgotten when polling ends.

**Test.** `TestFalselyDeclaredMinorityServesNoStaleReadAfterMarkingOthersDown` in the simulator.
