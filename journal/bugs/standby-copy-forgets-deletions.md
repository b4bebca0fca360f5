# A standby's copy claimed a history that it lacked

Case `standby-copy-forgets-deletions`, found by an independent model tester of standbys.

**Symptom.** An account was deleted before a standby's creation, and was the only one of its shard. After a switchover a backfill revived it, and the shard's changes since that time were empty.

**Cause.** A checkpoint dropped the history of a copy only if the copy had a write. A copy has none for a deleted account.

**Fix.** Every checkpoint of a copy moves the history's start to its last commit time, which is at least that of the source's checkpoint. Refusing all times before the cluster's creation
was rejected, because a standby from a backup does have that history.

**Cost.** None. A shard that the previous release has copied keeps its claim, for times before that standby's creation.

**Test.** `checkHistoryFollowsCopy`, after each promotion in `TestHandover`.
