# The documented migration lost edits

Case `migration-rollout-loses-edits`, found by an independent model tester of the change stream, rollback and import.

**Symptom.** A record was written through an application server that used both stores, and then edited through one that did not yet. The
import kept the first value, and exited with 0.

**Cause.** The steps noted TIME before the rollout, so the stale write counted as a change that had to be kept.

**Fix.** TIME is noted after the rollout. That alone leaves a second fault: a record that is created through an updated server and deleted
through another has no line in the dump, and would stay. So deletes are rolled out first, and puts after them. The page also states what it
had assumed: the order of the two writes, and margins for clocks and for writes in flight.

**Cost.** A second rollout of the application.

**Test.** `TestDocumentedMigrationKeepsWritesDuringRollouts` takes its actions and their order from `docs/applications/migration.md`.
