# The status did not say which cluster is the primary

Found by an independent model tester, in a browser on `qshard dev --standby`.

**Symptom.** After a switchover neither page nor `qshard status` named the primary, and the stopped source showed all shards as serving. For the seconds of a normal switchover both gave critical advice to repair
the bucket and the shards. With the source paused, the standby's page said only `following`.

**Cause.** Both left out `stop`, `failure` and `unknown_shard_count`. The problem `handover_unfinished` had one severity.

**Fix.** Both show the role and those fields, and call a stopped cluster's shards stopped. The problem is a warning on a source whose bucket answers, and on a standby for 10 s. The alert is unchanged.
The stopped source's refusals are still not among its failed calls, which count only faults of the cluster.

**Tests.** `TestHandoverIsCriticalOnlyOnceItIsBlocked`, `TestApplicationAcrossASwitchoverAndBack`, and the page's `model.test.js`.
