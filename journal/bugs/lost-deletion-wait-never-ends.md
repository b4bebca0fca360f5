# The wait for a lost deletion's erasure never ended

Case `lost-deletion-wait-never-ends`, found by an independent model tester of the core.

**Symptom.** A power cut lost an account deletion and five writes before it. The account was readable again, but the erasure stayed pending instead of giving `not_found`.

**Cause.** The check for an undone deletion ran only once the erased index had reached the deletion's. A shorter log on an idle shard never gets there.

**Fix.** An owner whose inherited log is committed, and ends before a revision of an earlier epoch, answers `not_found` at once. There is no cost.

**Test.** `TestScenarioErasureOfDeletionBeyondTheLogIsNotFound`.
