# After a switchover, a repeated `qshard rollback` deleted users' writes

**Found by** an independent model tester, with no fault. A switchover ended the command with `cursor_expired`, and its repeat deleted all 100 posts that users had written since the first run began. It exited with 0.

**Cause.** The saved start is in a directory that is named after the cluster. On the new primary the command never looked at it, and so began a new rollback.

**Fix.** Without a start of its own, the command refuses a time to which any other cluster has an unfinished rollback. The other interfaces pass the start, and already got `cursor_expired`.

| Option | Why not |
|---|---|
| Look only for the source cluster's directory | It misses a second switchover, and a restore |
| Continue the rollback by commit times | A start has positions and usually no time, so that no clock decides what is a conflict |

**Cost.** An unrelated cluster's rollback to the same microsecond needs another `--state-directory` while the first is unfinished.

**Test.** `TestUnfinishedRollbackOfAnotherClusterIsAnError`.
