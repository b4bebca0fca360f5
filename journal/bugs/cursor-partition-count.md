# `--partition` with a cursor needed `--partition-count` again

Case `small-cases cursor-partition-count`, found by an independent model tester of the other testers' leads.

**Symptom.** `--partition 1` with a cursor of partition 1 of 4 was refused, although the count defaults to the cursor's.

**Cause.** Both clients applied the default of 1 before they parsed the cursor.

**Fix.** They take the cursor's count.

**Cost.** None.

**Tests.** `TestPartitionCountDefaultsToThatOfCursor`, and `changes.test.ts`.
