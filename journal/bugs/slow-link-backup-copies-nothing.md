# A backup copied nothing over a slow link

An independent model tester who followed other systems' bug reports found `slow-link-backup-copies-nothing`. At 50 Mbit/s, all 512 GETs of a backup or restore timed out while they were receiving data.

The cause and the fix are those of [the recoveries](slow-bucket-link-recovery-never-ends.md), so the concurrency needed no change. The backup of 204 MB then downloaded 205 MB in 41 s (one run).

**Test.** `TestGetOutlastsTheTimeoutWhileItReceivesData`.
