# The audit's test cut the power under its probes

Found in a model review of CI: `TestAuditAcceptsALossOnlyWithItsFault` failed in one of three loaded runs.

**Cause.** The test killed all nodes 8 s after it had started its recorders. On a loaded machine their probes of rollback and erasure were still running. A probe compares its answers at once, so it
reported the loss that the test had caused, and that P1 permits. With the 8 s cut to 0.3 or 0.7 s, the test fails in that way; with 1.1 s it passed. The system was right.

**Fix.** The 8 s now begin when the probes have ended (`OnProbesDone`). The load, the fault and all assertions are the same.
