# Stored answers outlive an erasure

Case `stored-answers-outlive-erasure`, found by an independent model tester of the operator's tools.

**Symptom.** A witness was cut off, stored its answers with a write in them, and was killed. `--wait-erased` later succeeded while that object had the value, and it stayed.

**Cause.** Only the writer deleted the object, or the controller once the writer was dead. A member that stays down is neither. The check of an erasure did not read the object.

**Fix.** With each trim of an absent member's stream, the controller drops the answers that the map supersedes, shard by shard. It replaces the object conditionally: a DELETE could be applied late, after
the process has stored newer answers. A process that is up again deletes its own at once, even if one shard still waits. The check of an erasure reads the answers of absent members.

**Cost.** One GET for each such trim and check.

**Test.** `TestScenarioAnswersOfSilentWitnessAreErased`.
