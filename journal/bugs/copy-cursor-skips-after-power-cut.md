# A loss report hid a cursor from a discarded history

Case `copy-cursor-skips-after-power-cut`, found by an independent model tester of [the previous fix](unfinalized-copy-skips-changes.md).

**Symptom.** After a start on a copy of cluster version 2 and a power cut, a cursor of the second version skipped 20 of 40 writes. So it did after clean restarts, if a node of that release had stayed down.

**Cause.** Any unread loss report skipped the check of the cursor. And any member of an earlier release cleared `RequiresGeneration`, even one that would never run again.

**Fix.** The check covers the indexes before the first loss. Only an epoch whose owner is of an earlier release clears the flag.

**Cost.** None.

**Tests.** `TestCursorOfEarlierReleaseBeyondCopyExpiresAfterPowerCut`, `TestCursorOfEarlierReleaseWithinCopyContinuesAfterPowerCut` and `TestOnlyOwnerOfEarlierReleaseClearsRequiredGenerations`.
