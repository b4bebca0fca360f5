# Bulk commands skipped names of only white space

Case `blank-account-name-skipped`, found by an independent model tester of the change stream, rollback and import.

**Symptom.** `export --accounts` and `rollback --accounts` left out valid names such as U+0020 and U+3000, and exited with 0.

**Cause.** The reader of the file dropped every line of only white space.

**Fix.** It drops such a line only if it is no valid name. The same round trip [lost a leading U+FEFF](account-list-drops-bom.md).

**Cost.** A stray line of spaces is reported as an absent account.

**Test.** `TestAccountFileKeepsEveryListedName`.
