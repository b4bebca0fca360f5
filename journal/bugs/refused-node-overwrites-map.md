# A node that refused to start rolled the map back

Found by an independent model tester of the [map's proposals](map-rolled-back-to-copy.md), which caused it.

**Symptom.** A node whose proxy dropped `If-Match` started between a proposal and its swap. It replaced a later map before it exited, and the cluster refused all writes.

**Cause.** A start applied the proposal while the probe of the bucket's conditions was still running.

**Fix.** A starting node replaces no object until the probe has passed.

**Cost.** A start that applies a proposal swaps the map and registers after the probe, not beside it.

**Test.** `TestStartReplacesNoObjectBeforeProbeHasPassed`.
