# A clock that is weeks ahead outruns a later restore

**Open.** Case `fast-bucket-clock-outruns-restore`, found by an independent model tester of the fixes to storage and backup.

**Symptom.** After a backup, the bucket's `Date` was 30 days ahead during one restart of all nodes. A cluster that was then restored from the backup gave lower revisions than the original had.

**Cause.** A cold start takes [the later of the nodes' and the bucket's time](bucket-copy-with-wrong-clocks.md), and a restore is 12 days ahead of the right time. By the code, fast
clocks on most nodes do the same, as they did before. That the bucket's clock can is new.

**Why no fix is complete.** A cold start whose clocks are all ahead by d has exactly the inputs of a start after a real stop of d. That one must take the clock's epoch, to exceed any
history that has run on a copy of its bucket meanwhile. The restore has the same inputs whether or not that start happened, so it would need a margin above every d.
A fast bucket with right nodes is likewise indistinguishable from a right bucket with slow nodes.

| Considered, and not built | Objection |
|---|---|
| Ignore the bucket's time, or cap its lead at 12 days | Revisions then go back when nodes start slow on an earlier copy, as from a machine image of over 12 days ago |
| A larger step for each restore | It only moves the limit. A year allows about 60 links in a chain, and lengthens [the other open case](restores-reuse-revisions.md) to a year |
| A larger step for the first restore of a chain | It only moves the limit, and not at all for a cluster that was ever restored or moved |
| Skip half of the unused epochs, which is the most that one cold start takes | Each restore halves the cluster's remaining life of 67 years, and two wrong starts still pass it |
| Read the original's map during the restore | A restore is for a bucket that is lost, and has neither its location nor its credentials |

The runbook's [rebuild](rebuild-reuses-revisions.md) has the original at hand, so it compares the revisions, and refuses such a copy.

**Test.** `TestRestoreExceedsAColdStartWithFastClock`, expected to fail.

**Closed with [timelines](../decisions/timelines.md).** The revisions are unique, and `--above-revision` restores the order. See `TestRestoreExceedsTheGivenRevision`.
