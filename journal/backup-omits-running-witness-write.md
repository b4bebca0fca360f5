# A backup silently omitted a write that only a running witness held

Case `backup-omits-running-witness-write`, found by an independent model tester of the operator's tools.

**Symptom.** A write committed on the owner, a follower and a witness. The first two were killed, and the other follower stopped. The restore
of a backup from 30 s later had the old value, and no loss report.

**Cause.** A backup took whatever a running process holds in memory for too recent. A witness never flushes, so its entries can have any age.

**Fix.** A running witness counts only while a replica of its configuration runs. Otherwise the restore reports a loss. It still lacks the write, which is not in the bucket.

**Cost.** None.

**Test.** `TestRestoreHasWhatARecoveryFindsOrALossReport`.
