# A merge exceeds the largest table

Case `merge-over-table-limit`, found by an independent model tester who followed the others' leads.

**Symptom.** A merge uploaded a table of over 1 GiB, and failed with an invalid manifest on every retry.

**Cause and fix.** Those of [merge-output-explodes](merge-output-explodes.md): nothing ended a merge's output, and now its size does.

**Test.** `TestMergeEndsTablesByOutputSize`.
