# A backfill applied in part, and then reported bad input

Found by sending bad input to the HTTP route of backfills.

**Symptom.** A backfill of 2,500 valid operations and one empty key gave `invalid_argument`, which says that nothing was applied. 1,998 records were stored.

**Cause.** A backfill writes 999 operations at a time, and only each write validated its own.

**Fix.** All chunks are validated before the first is sent.

**Cost.** Each operation is encoded twice.

**Test.** `TestBackfillWithAnInvalidLastOperationAppliesNothing`.
