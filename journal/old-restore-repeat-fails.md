# A restore of the third version is killed just after it wrote the map

Case `old-restore-repeat-fails`, found by an independent model tester of the fixes to the backup tools. It is a regression from `bfcf4f5`.

**Symptom.** A repeat with this release fails, although the cluster is complete.

**Cause, from reading.** In `claimDestination` a marker without a digest always causes a takeover, whose founder differs from the map's.

**Open.** The fix that caused it stays, because its bug was worse.

**Test.** `TestRestoreCompletesOneOfAnEarlierReleaseThatWroteItsMap` is expected to fail.
