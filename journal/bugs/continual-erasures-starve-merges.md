# Continual erasures starve merges

Case `continual-erasures-starve-merges`, suspected by an independent model tester from reading the code. It was reproduced in the storage tests, and not on real
processes.

**Symptom.** With a deletion in each of 150 checkpoints and a slow bucket, the shard ended with 150 runs.

**Cause.** No merge starts while an erasure is due, and the next was always due when one ended.

**Fix.** If the shard has more runs than the policy's limit, merges get a turn after each erasure: as long as that took, and at most an eighth of the erasure delay.

**Cost.** The next erasure can begin later by that turn.

**Test.** `TestContinualErasuresDoNotStarveMerges`.
