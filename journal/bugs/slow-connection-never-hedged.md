# One slow connection held up a recovery

Case `slow-connection-never-hedged`, found by an independent model tester of the fixes to the S3 client.

**Symptom.** One connection to the bucket carried 10 KB/s, and had a segment that a recovery needed. The shard took no write for 65 s, against 5.8 s in `bfcf4f5`.

**Cause.** The [fix for full links](slow-bucket-link-recovery-never-ends.md) never duplicated an attempt that moved. Nothing in one attempt tells a slow connection from a full link.

**Fix.** A GET of the map or of a recovery that has moved for 2 s gets a second attempt, which is cancelled unless it overtakes the first within two hedge delays. A node has
one such probe at a time, and a call repeats it at doubling ages.

**Cost.** On a full link, at most one further connection.

**Failed attempt.** Probing PUTs too broke `TestUploadThatProgressesIsNeitherDuplicatedNorCancelled`, and `write-burst-stops-flushes` in its one run. Without it that case passed three times. So a flush is not probed. The tester saw one slow flush stop writes for 6.8 s, against 0.1 s
in `bfcf4f5`. That cost of the fix for full links remains.

**Test.** `TestTricklingGetOfRecoveryIsOvertaken`.
