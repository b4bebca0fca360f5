# Recoveries never ended on a slow link

An independent model tester who followed other systems' bug reports found `slow-bucket-link-recovery-never-ends`. Four nodes shared 50 Mbit/s from the bucket. They
downloaded five times its content, and hardly a shard served.

**Cause.** A GET counted progress only after each 256 KiB. A slower one looked stalled, got another attempt every 2 s, and failed after 8 s. Each retry began at the first byte.

**Fix.** Each byte of any response is progress. On Linux the kernel's count is used too, because TLS delivers only whole records. A dead first attempt no longer fails a call whose second
attempt is transferring, and a second attempt is cancelled if the first resumes ahead of it.

All 256 shards then served after 35 s, with 172 MB downloaded from a bucket of 168 MB (one run).

**Cost.** A connection that trickled was [no longer replaced](slow-connection-never-hedged.md). Each request makes one more system call.

**Tests.** `TestGetOutlastsTheTimeoutWhileItReceivesData`, `TestUploadThatProgressesIsNeitherDuplicatedNorCancelled`.
