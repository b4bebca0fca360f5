# A rebuilt copy answered for times whose history it lacked

**Found by** an independent model tester, with no fault. A rollback to a time between the backup and the rebuild deleted ten posts from before that time.
A backfill since an earlier time revived a record and an account that users had deleted. Both exited with 0.

**Cause.** `rebuild` writes the sum of the changes under new commit times, so the copy's history showed no write in that period.

**Fix.** A complete run stores the period in the setting `history-gap`, from the backup's start, or from the first write that it lacks if that is earlier. Without the damaged cluster's history it begins 30 s before the backup. Owners refuse a state within it, and the changed keys since any time before its end.
Settings are in the map and in backups, so a later restore has it too.

| Option | Why not |
|---|---|
| Raise the start of the shards' history | Consumers could not restart with `since`, and a repeated run needs that history. A rollback to a time before the backup is right, and would be refused |
| Look for the rebuild's marker in each account | An account that is absent from both clusters has none, and a backfill would revive it |
| Refuse the time between each backup and its restore | It omits the duration of the rebuild, and changes plain restores |

**Cost.** The map's record of a restore has the backup's time, in cluster version 6. A token that may delete every account may extend the gap of a restored cluster up to the present, since `rebuild` has no admin's token.
A backfill that began before the rebuild cannot continue on the copy.

**Wrong steps,** found by a second tester. At first that token could give the setting any value, and so remove a gap; the node now computes it. A standby that followed the copy during
its rebuild did not get the gap, and now takes it from each reply of its source. A second rebuild, from a backup that preceded the first one's end, omitted the first gap.
And the gap always began 30 s before the backup, which refused the right state of a moment just before it. An older reproduction showed that.

**Tests.** `TestStandbyAndLaterCopyInheritTheHistoryGap`, `TestCopyRefusesRequestsThatNeedTheHistoryBeforeItsRebuild`, `TestHistoryGapRefusesOnlyWhatNeedsIt` and `TestScopedTokenCannotExtendTheHistoryGap`.
