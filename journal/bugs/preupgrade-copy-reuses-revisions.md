# A copy from before the upgrade reused revisions

Case `preupgrade-copy-reuses-revisions`, found by an independent model tester of [the fix for restored copies](restored-copy-skips-changes.md). **Fixed in part.**

**Symptom.** The second version had restored a cluster twice, which put its epochs six days ahead of the clock. It was copied before the upgrade. Two starts of this release on that copy
issued the same revisions: a stale `If-Match` held, and a cursor skipped writes.

**Cause.** That map records no time. Each start counted the lead from its own time, and so took the map's highest epoch plus 2.

**Fix.** Those restores give a lead of a multiple of 2^20, so a start rounds up to that, which recovers the restore's time. A lead of up to an hour comes from clocks or rapid failovers, and is not rounded.

**Open.** The rounded lead falls by a step six days after the restore. If one start precedes that moment and the next follows it, revisions go back. Before the fix, that pair was the one that worked.

**Rejected.** A lead for every map of the second version would not depend on the time. But it would use up the margin by which a restore of an earlier backup exceeds the upgraded cluster, which is far commoner.

**Not built.** The controller could take the time from the shards' newest commit, by reading every manifest before its first update. All starts would then agree, but that time
can precede the restore. A cluster that was restored twice and not written since has the same map and commit times as one that was idle for six days and then restored once.
Only the first may get a lead. In the second, the lead would grow with the idle time, and from 12 days on a restore of an earlier backup would reuse its revisions.
Any limit on the lead that depends on the start's time brings the step back.

**Tests.** `TestColdStartOnCopyFromBeforeUpgradeCountsFromItsLead`. `TestColdStartsOnCopyFromBeforeUpgradeAgreeOnItsLead` is expected to fail.

**Closed with [timelines](../decisions/timelines.md).** The rejected lead for every such map is now the rule, so all starts agree. A restore of an earlier backup can then sort lower, but has its own timeline.
