# A clock that is weeks ahead outruns a later restore

**Open.** Case `fast-bucket-clock-outruns-restore`, found by an independent model tester of the fixes to storage and backup.

**Symptom.** After a backup, the bucket's `Date` was 30 days ahead during one restart of all nodes. A cluster that was then restored from the backup gave lower revisions than the original had.

**Cause.** A cold start takes [the later of the nodes' and the bucket's time](bucket-copy-with-wrong-clocks.md), and a restore is 12 days ahead of the right time. By the code, fast
clocks on most nodes do the same, as they did before. That the bucket's clock can is new.

**Why it stays.** The backup knows nothing of the later start, so no margin suffices for every error. Ignoring the bucket's time again would bring back lower revisions
after a start with slow clocks, which needs an error of only minutes.

**Test.** `TestRestoreExceedsAColdStartWithFastClock`, expected to fail.
