# One restored log exceeds the smallest nodes

An independent model tester of the operator's tools found `restore-exceeds-small-nodes`. A backup with 46 MB of one shard's log was restored on nodes of
96 MiB, and the peak memory was 125 and 126 MiB. **It is still open.**

**Cause.** A recovery holds its shard's whole log, and `hasRoom` admits alone one that exceeds the limit. Larger nodes let a log grow to about 48 MiB.

**Not built,** for lack of time. Refusing the log would stop its shard for good. Either a recovery must checkpoint a durable prefix before it loads the
rest, although it finds the chain from the end backward, or a restore must write tables in place of logs.

**Test.** `TestLongRestoredLogFitsSmallestNodes` is expected to fail.
