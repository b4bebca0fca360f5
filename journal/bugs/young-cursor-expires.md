# A cursor expired within the retention

Case `young-cursor-expires`, found by an independent model tester of the change stream and rollbacks.

**Symptom.** A cursor that had every write got 410 at an age of 76 s, with a retention of 90 s.

**Cause.** An interval of history expires with its last write, but ended at its checkpoint. A failed condition had added a log entry between
the two, after the cursor.

**Fix.** An interval ends at its last write. The format is the same, and already allowed entries that are no writes between intervals. The
storage model had an exception for this very case, which is gone.

**Cost.** None. Intervals that an older release wrote keep their end until they expire.

**Tests.** `TestCursorAfterLastWriteOutlivesItsInterval`, and the stricter model.
